# After a class is appended, a running client's probabilities get 400

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the clients, as a lead
- Tests: `tests/runtime/test_client_class_order.py::test_probabilities_of_a_client_without_an_appended_class_are_stored`

## How it showed

The manual says that appended classes need no new connection. A real node refused that client's `ingest`, `relabel_samples` and `send_feedback`: "shape (1, 3), expected (1,) or (1, 4)".

## Cause

The node checked that the client's classes are its first ones, but then required a probability for each of its own.

## Fix

A label with one value for each of the client's classes gets the probability 0 for the others.

## Cost

None. `evaluate` still needs a new connection, as its error says.
