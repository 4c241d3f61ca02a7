# One failing row makes the client's `evaluate` score nothing

- State: fixed
- Rank: 3
- Promises: P90, P108
- Scripts: `client_evaluate_fails_for_one_row`, `client_evaluate_fails_after_appended_class`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_client_evaluation.py`, `tests/runtime/test_client_class_order.py::test_evaluate_refuses_a_node_with_an_appended_class`

## How it showed

One row of 150, on which an adapter gave NaN, raised status 500.

## Cause

The client sent all rows together.

## Fix

It bisects a request that gets 500, leaves the failing rows out and logs their number.

## Cost

None.

## Attempts that failed

None. A node with more classes than the client gave NumPy's error, and now gives a `NodeRequestError`.
