# New classes or a second road stop all earlier rows from training

- State: fixed for new classes, other beams and world coordinates; open for a second road with the same beams, over 8 deviations away in a local frame
- Rank: 1
- Scripts: `new_classes_discard_earlier_samples`
- Found by: an independent model that tested learning
- Tests: `tests/data/test_units.py::test_other_classes_displace_no_reading`, `tests/data/test_units.py::test_second_road_with_other_beams_displaces_no_reading`, `tests/data/test_units.py::test_second_road_in_degrees_with_the_same_beams_displaces_no_reading`, `tests/data/test_units.py::test_dark_8_bit_frames_displace_no_reading`
- Expected to fail: `tests/data/test_second_road.py`, in which none of the first road's 600 rows trains

## How it showed

50 labels of buses and trucks took pedestrians and bicycles from 100 to 0, at a held-out score of 100. So did a second road, and dark frames.

## Cause

The rule for [a change of unit](unit-changes.md) compared only the spread of the two sets of labels, never their overlap.

## Fix

The newest rows must cover the earlier labels, and only those that match them are compared with the earlier readings. The rule also abstains for
8-bit readings, for world coordinates whose means differ by at most 0.003° or 330 m, and for a distant run of under a sixteenth of the rows.
Both cases of the script keep 100.

## Cost

A new unit is adopted only once its labels cover the earlier ones. On the positions of DeepSense 6G scenarios 1 and 5, after 600 rows, 32 changes of scale or origin
were adopted after 25 to 150 labels, against 25 to 175 before, and no unchanged stream lost its rows.
 A second road in a local frame, over 8 deviations away and with the same beams, gives the same
data as a new origin. It still counts as one, until the first road has labels again.

## Attempts that failed

Training on both origins, up to a larger offset. With 1,000 earlier rows and 150 new ones, the new origin scored 76, 51 and 15 at 10, 21 and 71 deviations, against 86.

A tester broke the first version twice. World coordinates within 1% are 37 km, so a change of datum was not adopted (`coordinate_offset_is_not_adopted`). A task whose
earlier labels were constant vetoed the other tasks' verdict (`second_task_prevents_new_origin`); it now abstains. A change of datum under 330 m is still taken for a second road.

The expected failure has the same rows as `tests/data/test_units.py::test_readings_train_again_when_their_unit_returns` with an offset of 30, which expects a new origin.
So a fix needs an input beyond the rows, such as a declared frame, and must give it to one of the two tests.
