# After an outage of one sensor, its requests get 503

- State: fixed
- Rank: 2
- Promises: P2, P69, P102
- Scripts: `sensor_outage_discards_its_head`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_retention.py::test_outage_of_a_sensor_displaces_none_of_its_rows`, `tests/model/test_sensor_subsets.py::test_sensor_keeps_its_head_through_an_outage`

## How it showed

After 4,300 rows without radar, requests with only radar went from a score of 91 to 503.

## Cause

The heads took the newest rows, whatever their sensors, so the radar counted as untrained.

## Fix

The loader, the buffer and the heads also keep the newest rows of each sensor.

## Cost

A head has more rows while its sensors are present at different times.
