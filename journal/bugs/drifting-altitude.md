# A slowly drifting altitude ruins the model for later drives

- State: fixed
- Rank: 1
- Promises: P100
- Scripts: `informative_altitude_is_ignored`, `altitude_of_second_task_is_ignored`
- Found by: a lead of an independent model
- Tests: `tests/data/test_coordinate_scales.py::test_drifting_altitude_leaves_the_accuracy_on_later_drives`, `tests/data/test_coordinate_scales.py::test_drifting_third_value_that_decides_the_labels_is_learned`, `tests/data/test_coordinate_scales.py::test_altitude_that_decides_among_many_beams_is_kept`

## How it showed

Real drives with a simulated altitude that drifts by 6 m scored 6 on later drives, against 91 without it.

## Cause

The altitude got unit scale, so the model told the drives apart by it. Later drives were many deviations away.

## Fix

A value after two horizontal coordinates is ignored if it drifts, and if the labels of a place agree across distant values
at least 85% as well as across similar ones. The score is 91 again.

## Cost

Such a value is ignored too if its effect is real but smaller. It is kept where the labels of a place also differ between
drives, as with the position errors of DeepSense scenarios 3 and 8, since that looks like an effect. An altitude with white
noise is kept, and costs 7 points.

## Attempts that failed

- A linear test of the effect ignored a drone's altitude that decided among 64 beams: 100 to 5.
- One test on all tasks' targets ignored an altitude that decided only one task.
- The horizontal scale in metres gave only 55 to 66: the encoder's weights for the altitude stay untrained.
