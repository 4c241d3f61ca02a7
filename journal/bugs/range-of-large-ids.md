# The client refuses a `range` of ids across 2^63

- State: fixed
- Rank: 3
- Scripts: `client_refuses_range_of_large_ids`
- Found by: an independent model that tested the known issues
- Tests: `tests/runtime/test_selections.py::test_client_stores_integer_ids_of_any_size`

## How it showed

The request got 400, and the same ids as a list were stored.

## Cause

NumPy converted the range to float64.

## Fix

Such a range is converted id by id, like a list.

## Cost

None.
