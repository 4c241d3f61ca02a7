# The client refuses a list of 64-bit hashes as ids

- State: fixed
- Rank: 3
- Promises: P90, P97
- Scripts: `client_refuses_large_integer_ids`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_selections.py::test_client_stores_integer_ids_of_any_size`

## How it showed

`[2**63 + 5, 7]` got status 400. Nothing was stored wrongly.

## Cause

NumPy made floats or objects of them.

## Fix

The client sends integer ids as text.

## Cost

None.

## Attempts that failed

None.
