# After a rotation, older rows outside the head's history train the encoders with their old labels

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested learning, as a lead
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

In-process, with 8,000 rows and a rotation, 3,926 rows kept training the encoders with unrotated labels. The served score stayed at 100.

## Cause

Only the labels before the head's first row were removed, but a head keeps a thinned history, whose first row is about the oldest.

## Fix

All rows before the last rotated one that the head lacks lose that task's label in memory.

## Cost

The encoders train on up to half as many rows until new ones arrive. After a local change those rows still train, since most of their labels are right.
