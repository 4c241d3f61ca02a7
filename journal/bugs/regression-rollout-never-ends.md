# Squared errors are compared in different units

- State: fixed
- Rank: 1
- Promises: P141
- Scripts: `regression_rollout_never_ends`
- Found by: an independent model that tested sample files
- Tests: `tests/mixture/test_comparison.py::test_regression_error_gain_does_not_depend_on_the_unit`

## How it showed

With labels in degrees, a model that scored 29 kept serving in place of one that scored 99.

## Cause

Predictions in the user's unit were compared with standardised targets. A classification's were compared with the
softmax of its one-hot labels.

## Fix

The reference is what a perfect head predicts after the task's calibration, and each output is divided by its scale. The
script's rollout ends after 10 rounds.
