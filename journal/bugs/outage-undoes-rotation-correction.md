# A rotation during a sensor's outage is not corrected

- State: fixed
- Rank: 1
- Promises: C92
- Scripts: `sensor_outage_undoes_rotation_correction`
- Found by: an independent model that tested the core
- Tests: `tests/tasks/test_rotation_during_outage.py`

## How it showed

An antenna turned by 5 beams as one of two sensors failed. The correction worked at 20 labels, and the score was 0 at 200 and at 400.

## Cause

The correction used the fusion of each row's sensors. The rows without one sensor were then another area, whose labels contradicted no earlier ones.

## Fix

It leaves out a sensor that the newest 8 rows lack, or the whole older half, except in rows that have no other. The script gives 91 after 20 labels, and 100 from 60 on.

## Cost

During an outage, or until a new sensor has half of the rows, the estimate runs twice, since [the other sensors may miss a change](rows-without-sensor-undo-rotation.md).
