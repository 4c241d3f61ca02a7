# A slowly drifting altitude ruins the model for later drives

- State: fixed
- Rank: 1
- Promises: P100
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/data/test_coordinate_scales.py::test_drifting_altitude_leaves_the_accuracy_on_later_drives`, `tests/data/test_coordinate_scales.py::test_drifting_third_value_that_decides_the_labels_is_learned`

## How it showed

Real drives with a simulated altitude that drifts by 6 m scored 6 on later drives, against 91 without it.

## Cause

The altitude got unit scale, so the model told the drives apart by it. Later drives were many deviations away.

## Fix

A value after two horizontal coordinates is ignored if it drifts, and explains under 5% of the labels' variance beyond
them. The score is 91 again.

## Cost

Such a value is ignored too if its effect is real, but smaller or not linear. An altitude with white noise is kept, and
costs 7 points there.

## Attempts that failed

The horizontal scale in metres gave only 55 to 66: the encoder's weights for the altitude stay untrained.
