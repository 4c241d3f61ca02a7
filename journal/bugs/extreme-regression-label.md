# One extreme label ruins a regression head

- State: fixed
- Rank: 2
- Promises: P63, P110
- Scripts: `huge_regression_label_fails_requests`, `regression_clips_real_rare_events`
- Found by: a lead of an independent model
- Tests: `tests/tasks/test_label_scales.py::test_one_extreme_label_leaves_the_regression_of_the_others`, `tests/tasks/test_label_scales.py::test_no_data_values_of_float32_count_as_missing`

## How it showed

One label of -9999 among powers near -70 dBm took R² to 0. One of -3.4e38 made requests fail with 500.

## Cause

Its squared error outweighed that of all other rows, and it set the targets' scale.

## Fix

Up to 4 values on each side, and 1 in 32 rows, are moved to the end of the others' range if they are 10 ranges beyond it.
Unequal values of similar size are kept: clipping them took R² on four real events from 97 to 4.
Any number of values with a magnitude of 1e30 or more count as missing.

## Cost

A real event of that size is learned only from its second label, or its fifth if all are equal. More markers such as -9999 count as real values; NaN marks a
missing one. Scores use the stored labels.

With 1% of -9999 at random, R² is 0, and the status says so. They are not taken as missing, since a recurring value can be real:
where the readings determine that 1%, the head learns it with an R² of 78.
