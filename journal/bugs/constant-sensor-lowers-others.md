# A sensor that reports only zeros lowers the score of another

- State: fixed
- Rank: 3
- Scripts: `zero_lidar_lowers_other_sensors_score`
- Found by: an independent model that tested the known bugs
- Tests: `tests/model/test_sensor_choice.py::test_constant_sensor_changes_no_answer`

## How it showed

Radar requests lost 18 to 25 points in the first rounds.

## Cause

The constant lidar counted as present, so the kernel heads needed it. A radar request got only a linear head.

## Fix

A task's heads do not fuse a sensor whose readings are all equal (`model/sensor_choice.py`). The script's loss is at most 1.8 points.

## Cost

A request with only such a sensor beside others gets the others' answer. The check's time was not measured.
