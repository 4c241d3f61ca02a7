# After an outage of one sensor, its requests get 503

- State: fixed
- Rank: 2
- Promises: P2, P69, P102
- Scripts: `sensor_outage_discards_its_head`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_sensor_subsets.py::test_sensor_keeps_its_head_through_an_outage`, `tests/model/test_sensor_outage.py`

## How it showed

After 4,300 rows without radar, requests with only radar went from a score of 91 to 503.

## Cause

The loader, the buffer and the heads took the newest rows, whatever their sensors, so the radar counted as untrained.

## Fix

The loader and the buffer keep each sensor's newest rows. The heads for subsets of sensors take up to 768 of them, and the
task's own head takes none. A sensor with only such rows answers a row only if no current sensor is present.

If a head on the current sensors contradicts the older rows' labels, those rows get its outputs as their targets. After a
turn by 4 beams in the outage, the camera alone then scores 86, against 88 to 91 without a turn.

A subset's regression head also had its targets scaled by all rows, and its outputs by its own. Both now use its own.

## Cost

A sensor in an outage takes up to an eighth of the buffer, and 768 more embeddings a round. Its rows still train the
encoders. If they have no other sensor, they cannot show a change, and the sensor keeps its old head.

## Attempts that failed

- One head on all kept rows: after a change, requests with both sensors were 0% right (outdated-labels.md).
- A residual head for the older rows took another part of the site for a change, and scored 35 there in place of 96. Only
  rows within the leverage of the newer ones count now.
