# Independent readings with heavy tails count as one static scene

- State: fixed
- Rank: 1
- Promises: P5, P100, P102, P112
- Scripts: `outliers_merge_all_rows_into_one_scene`, `markers_and_gps_jumps_merge_all_rows`, `interleaved_terminal_erases_drives`
- Found by: the model that followed a lead about a missing `held_out_score`, and an independent model that tested the fixes
- Tests: `tests/data/test_heavy_tailed_readings.py`

## How it showed

Of 3,000 independent rows of 16 linear powers, 257 trained, on three seeds of four. They counted as 2 samples at most, which is
too few for an update or a score. 1% of glitches did the same, and took the accuracy from 86 to 13.

## Cause

The bulk of such a distribution is a peak of its density, and is narrow beside its range, as a [parked vehicle](parked-vehicle.md) is.
In 16 dimensions, the nearest readings did not show that the labels follow from them.

## Fix

A stop is an interval of time. A peak whose labels vary is a scene only if the other rows fill half of some 32 consecutive ones,
or if they are at least 64, whose labels have a correlation of 0.5 with those of their nearest readings.
The ranks of its readings must not explain its labels. If those vary as much as the others', the nearest readings must predict
the others' labels, as on a drive. A resting run needs a block of rows
most of which lie beyond its noise.

## Cost

A fixed terminal with varying labels is no scene if the other rows are scattered among its own, and are few.
[Noisy ones](noisy-vehicles-hide-fixed-terminal.md) needed a further fix. Of 360 heavy-tailed sets of only 2 or 3 values, 14 still lose a quarter or more of their
training rows, from 177. Thirteen of those have a rare binary label; the effect on their accuracy was not measured.

## Attempts that failed

Requiring consecutive other rows in all cases missed a terminal among passing vehicles, whose accuracy fell from 54 to 7.
