# The client misshapes a batch with many missing readings

- State: fixed
- Rank: 3
- Promises: P90
- Scripts: `client_misshapes_missing_readings`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_client_requests.py::test_mostly_missing_readings_keep_their_shape`

## How it showed

`predict` got 400 if nine of ten radar readings were None.

## Cause

Rows are grouped by length, and a group of missing rows was padded to length 1.

## Fix

A missing row gets the shape of the shortest reading.

## Cost

None.

## Attempts that failed

None.
