# A row of 0.1.0 that 0.3.0 extended and then corrected returns after the upgrade

- State: fixed
- Rank: 2
- Promises: P89, P152
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_label_sizes.py::test_rounded_sample_that_was_extended_and_deleted_stays_deleted`

## How it showed

With float64 readings and no ids, a repeated ingest gave 58 samples in place of 55.

## Cause

The tombstone hashes the part that 0.1.0 had stored in float32, but the row was compared unrounded.

## Fix

The rounded part is compared too.

## Cost

None.
