# One failing row makes the client's `evaluate` score nothing

- State: fixed
- Rank: 3
- Promises: P90, P108
- Scripts: `client_evaluate_fails_for_one_row`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_client_evaluation.py`

## How it showed

One row of 150, on which an adapter gave NaN, raised status 500.

## Cause

The client sent all rows together.

## Fix

It bisects a request that gets 500, leaves the failing rows out and logs their number.

## Cost

None.

## Attempts that failed

None.
