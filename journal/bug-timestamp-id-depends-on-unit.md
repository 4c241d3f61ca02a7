# A Parquet file that is saved with another time unit is stored twice

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested sample files, as a lead
- Tests: `tests/storage/test_sample_identity.py::test_timestamp_id_is_the_same_in_any_unit`

## How it showed

The ids `2025-03-01 14:00:10.250` and `2025-03-01 14:00:10.250000000` gave two samples. A deleted one returned under the other id.

## Cause

A timestamp column becomes text with as many digits as its unit has.

## Fix

The forms with 0, 3, 6 and 9 digits are spellings of one id, as `12` and `12.0` are. Stored ids stay as they are.

## Cost

One more query for each new timestamp id.
