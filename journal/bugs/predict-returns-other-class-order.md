# A running client reads the scores of reordered classes as its own

- State: fixed
- Rank: 1
- Scripts: none
- Found by: an independent model that tested the clients, from the code
- Tests: `tests/runtime/test_client_class_order.py::test_predict_refuses_another_class_order`, `tests/runtime/test_client_class_order.py::test_feedback_with_class_names_needs_no_class_order`

## How it showed

A client with the classes `[car, bus, van]` got the scores of a real node with `[van, car, bus]`, and no error. Its feedback got 400 even for labels that were class names.

## Cause

Only labels and `evaluate` carried the query parameter `class_order`. `send_feedback` sent it whatever the labels were.

## Fix

Each prediction for a task with class names carries it, and the server compares it with the configuration of the model that answers. Feedback omits it for a task whose labels are all names.

## Cost

Such a client gets 400 until it connects again, also after a rename, which the hash cannot tell from a replaced class. Its requests take the path through aiohttp, since they have a query; that was not timed.
A `NodeClient` without a configuration, and any other client, knows no classes, and gets the current order.
