# A client of the fleet directory cannot predict while a canary appends a class

- State: fixed
- Rank: 3
- Scripts: `client_with_later_classes_cannot_predict`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_client_class_order.py::test_client_with_appended_classes_predicts_only_if_the_others_are_in_order`

## How it showed

A canary appended a class. A new client of `connect_node("city/nodes/n1/node.toml")` got 400 for each prediction of a node outside the group. Release 0.5.0 answered.

## Cause

[A prediction carries a hash of the client's classes](predict-returns-other-class-order.md). The node compares it with the prefixes of its own list, so it refused every longer one.

## Fix

After a 400, the client reads the model's number of outputs. If that is below its number of classes, it repeats the request with the hash of that many. Numeric labels and `evaluate` are still refused.

## Cost

Such a prediction takes three requests. Any other prediction of a task with class names that gets 400 takes two.
