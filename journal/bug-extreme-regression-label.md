# One extreme label ruins a regression head

- State: fixed
- Rank: 2
- Promises: P63, P110
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/tasks/test_label_scales.py::test_one_extreme_label_leaves_the_regression_of_the_others`

## How it showed

One label of -9999 among powers near -70 dBm took R² to 0.

## Cause

Its squared error outweighed that of all other rows, and it set the targets' scale.

## Fix

Up to 4 values on each side, and 1 in 32 rows, are moved to the end of the others' range if they are 10 ranges beyond it.

## Cost

A real event of that size is learned only from its fifth label. More markers than that count as real values; NaN marks a
missing one. Scores use the stored labels.
