# Rows with one power on all beams corrupt the beam head

- State: fixed
- Rank: 1
- Promises: P63, P110
- Scripts: `outage_rows_corrupt_beam_head`
- Found by: an independent model that tested the fixes
- Tests: `tests/tasks/test_beam_powers.py::test_rows_of_an_outage_change_neither_targets_nor_metrics`

## How it showed

15% of rows at the receiver's floor took the score from 93 to 57.

## Cause

The targets' exponent followed the mean width of the rows, which such rows never let fall.

## Fix

Such a row has no target and is not scored, and no row counts as over 4 times the median width. The script gives 90.8.

## Cost

None measured.
