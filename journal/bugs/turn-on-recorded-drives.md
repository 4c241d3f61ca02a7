# A turned antenna is not corrected on drives in recorded order

- State: fixed
- Rank: 2
- Promises: P113
- Scripts: `turn_not_corrected_on_recorded_drives`
- Found by: an independent model that tested files
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

916 labels of 13 drives left the score near 50.

## Cause

The evidence followed the lag-1 autocorrelation, by which those rows counted as less than one.

## Fix

A segment also counts its passes across the site, and from 6 on each is one observation. A pass is a return of
the labels to a typical row's, within what the features' crossings allow.

## Cost

The score returns to about 82, not 94. The script shifts all beams equally, while the model moves the outer ones less.

## Attempts that failed

Lowering the required effective rows from 16 to 3 changed nothing on those drives, and took the position error of two
drives for a turn.

Counting only the crossings of the features' first principal component gave 10 or 20 passes for 21 drives, depending on the
encoder. The correction then came and went between estimates: 5 of 20 had it, against all 20 now.
