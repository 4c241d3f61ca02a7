# Eight labels without the position undo a corrected rotation

- State: fixed
- Rank: 1
- Promises: C2, C92
- Scripts: `rows_without_position_undo_rotation`
- Found by: an independent model that tested label corrections
- Tests: `tests/tasks/test_rotation_during_outage.py::test_few_labels_without_the_only_informative_sensor_undo_no_correction`

## How it showed

A node with a position and a weak radar had corrected a rotation. Ten labels of a user without GPS then took its score on complete requests from 100 to 0.
If the position was installed after 1,000 radar rows, a rotation 500 rows later was not corrected at all.

## Cause

The fix of [a rotation during an outage](outage-undoes-rotation-correction.md) removed an interrupted sensor from all rows, even if no other could show the rotation.

## Fix

Unless the remaining sensors show a rotation, the estimate is repeated with all sensors, whose correction is preferred. Both cases of the script give 100.

## Cost

While a sensor is interrupted, the estimate of the drift usually runs twice, and either run can correct wrongly.
A rotation that a noisy remaining sensor shows is corrected only as exactly as that sensor allows.

## Attempts that failed

- Letting all sensors correct the result of the remaining ones. With a newly installed lidar, they rotated the labels back.
- The reverse order. A rotation at the start of an outage then scored 90 to 95 after 20 labels, against 100. With a noisy radar, 2 of 6 corrections were lost.
