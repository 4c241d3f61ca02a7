# After a turned antenna is turned back, the correction rewrites the right labels

- State: fixed
- Rank: 1
- Promises: P63, P113
- Scripts: `repaired_antenna_ruins_model`, `unaffected_rows_cancel_drift_correction`, `removed_obstacle_keeps_correction`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

After 400 labels, 100 of a turned antenna and 40 of the repaired one, the score fell from 100 to 15 or less.

## Cause

A turn had to gain over a head on all older rows, most of which were right again, so it was refused. The residual head has one
change point, and took the first. It moved the oldest labels to the turned orientation.

## Fix

A turn is confirmed against the rows that it shifts. A residual correction is dropped if the newest rows fit the uncorrected
labels significantly better. Six histories of turns and repairs now score 96 or more in every phase, on two seeds.

## Cost

After a change other than a turn has been undone, the labels from its time may stay uncorrected.

## Attempts that failed

With significance alone, 60 labels from the unchanged half of a site cancelled the correction of the other half, whose score fell from 98 to 0.
Requiring a large mean loss of all newest rows kept the correction for a small obstacle after its removal, with a score of 0 there.
So the test counts only the rows that the correction changes much. It takes at least five of those.
