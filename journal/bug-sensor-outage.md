# After an outage of one sensor, its requests get 503

- State: open: Once a sensor is missing from a head's newest 1,024 to 4,096 samples, requests with only that sensor get 503 until it has 8 new ones.
- Rank: 2
- Promises: P2, P69, P102
- Scripts: `sensor_outage_discards_its_head`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_sensor_subsets.py::test_sensor_keeps_its_head_through_an_outage`

## How it showed

After 4,300 rows without radar, requests with only radar went from a score of 91 to 503.

## Cause

The heads take the newest rows, whatever their sensors, so the radar counts as untrained.

## Attempts that failed

Keeping the newest rows of each sensor gave 75. But after a change of the site, those rows decided all requests with
both sensors, which were then 0% right (bug-outdated-labels.md). It was undone, since a refusal is better.
