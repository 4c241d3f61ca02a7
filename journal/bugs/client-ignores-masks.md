# The client stores masked values as data

- State: fixed
- Rank: 1
- Promises: P99
- Scripts: `client_stores_masked_values`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_client_requests.py::test_masked_values_are_missing`

## How it showed

The marker -9999 behind a mask was stored as positions and labels.

## Cause

`numpy.asarray` drops the mask.

## Fix

A masked value is missing, also in a list of masked rows and in class names.

## Cost

None.

## Attempts that failed

None.
