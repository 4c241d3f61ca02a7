# A Parquet file that is saved with another time unit is stored twice

- State: fixed
- Rank: 2
- Scripts: `timestamp_unit_returns_deleted_sample`
- Found by: an independent model that tested sample files, as a lead
- Tests: `tests/storage/test_sample_identity.py::test_timestamp_id_is_the_same_in_any_unit`, `tests/storage/test_timestamp_ids.py`

## How it showed

The ids `2025-03-01 14:00:10.250` and `2025-03-01 14:00:10.250000000` gave two samples. A deleted one returned under the other id.

## Cause

A timestamp column becomes text with as many digits as its unit has.

## Fix

The forms with 0, 3, 6 and 9 digits are spellings of one id, as `12` and `12.0` are. Stored ids stay as they are.

An independent model that tested the store showed that this matched only identical rows. An edited row of a deleted sample was stored again, `--id` found no sample, and a deletion missed a backup with another unit.
Ingests and selections now take the known spelling of a timestamp, whatever the row. A new sample's history has a hash that all units share, by which its correction finds a backup's sample.
An earlier release's sample has none, since it may be a duplicate whose deletion must not reach the original.

## Cost

Up to four more queries for each new timestamp id. A history grows by 1 byte, or by 9 with a timestamp id.
