# One NaN discards a whole reading or power vector without a note

- State: fixed
- Rank: 3
- Promises: P99
- Scripts: none
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_incomplete_values.py`

## How it showed

A row with another usable reading and label was stored without the incomplete one, and `ingest` said nothing.

## Cause

Only rows that cannot train at all were counted.

## Fix

`ingest` names the array, the number of rows and the first. An incomplete reading still counts as missing, as
documented, since any substitute would be a made-up value.

## Cost

None measured. The HTTP answer has no such count.
