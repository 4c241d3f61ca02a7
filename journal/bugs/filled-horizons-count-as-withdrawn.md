# A relabelling that fills missing horizons counts as a withdrawal

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested the clients, as a lead
- Tests: `tests/storage/test_unchanged_labels.py::test_relabelling_that_only_fills_missing_values_withdraws_nothing`

## How it showed

A real node had 200 samples with one of 8 blockage horizons. A relabelling supplied the other 7, and all 200 counted as withdrawn.
That many withdrawals retrain the log, and remove the earlier models and restore points.

## Cause

Any change of a stored label was a withdrawal, although no value that had trained was replaced.

## Fix

A label that differs from the stored one only where that is NaN withdraws nothing, like a first label.

## Cost

None.
