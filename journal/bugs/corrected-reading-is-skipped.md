# A deleted row is skipped although its missing reading has been filled in

- State: fixed
- Rank: 2
- Promises: P89
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/storage/test_repeated_ingest.py::test_value_that_a_deleted_sample_lacked_does_not_restore_it`

## How it showed

A corrected file with ids stored 0 of 100 rows.

The case was named `corrected_reading_is_skipped`.

## Cause

The first version of format 4 took the value for a late addition to a deleted sample, unless that had no reading at all.

## Fix

As in 0.3.0, a value where the row had a missing one is corrected content. The store cannot tell it from a late label,
which therefore also stores a deleted row, unless the row carries a replaced label.
