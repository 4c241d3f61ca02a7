# The encoder of a sensor without readings makes the heads start anew

- State: fixed
- Rank: 3
- Promises: P63
- Scripts: `sensor_without_readings_lowers_scores`, `untrained_sensor_readings_lower_scores`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_sensor_without_readings.py`

## How it showed

Nodes listed a lidar, but had only radar readings. Around the logs' 64th entry, their scores fell by 2 to 7 points for good. 0.3.0 does the same.

## Cause

An encoder's movement is measured against the size of the node's own steps, which is 0 without readings. So any change of that encoder counted as a jump.
The timing points to the log's first periodic snapshot. The kernels were then tuned anew, on rows that the other encoder had memorised.

## Fix

A sensor without a reading that trains has no measured movement, and its stepped weights follow its log. Three runs of the script had no such drop.

## Cost

None was measured.

## Attempts that failed

Exempting only sensors without any reading missed one whose readings are all among the newest arrivals, which do not train.
