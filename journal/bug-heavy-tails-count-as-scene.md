# Independent readings with heavy tails count as one static scene

- State: fixed
- Rank: 1
- Promises: P5, P100, P112
- Scripts: none
- Found by: the model that followed a lead about a missing `held_out_score`
- Tests: `tests/data/test_heavy_tailed_readings.py`

## How it showed

Of 3,000 independent rows of 16 linear powers, 257 trained, on three seeds of four. They counted as 2 samples at most, which is
too few for an update or a score.

## Cause

The bulk of such a distribution is a peak of its density, and is narrow beside its range, as a [parked vehicle](bug-parked-vehicle.md) is.
In 16 dimensions, the nearest readings did not show that the labels follow from them.

## Fix

A stop is an interval of time. A peak whose labels vary is a scene only if the other rows fill half of some 32 consecutive ones.
If its labels vary as much as theirs, the ranks of its readings must not explain them either. A resting run needs a block of rows
most of which lie beyond its noise.

## Cost

A fixed terminal with varying labels that has most of the rows at all times is no scene.
