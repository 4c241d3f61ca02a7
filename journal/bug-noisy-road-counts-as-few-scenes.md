# Independent samples of a noisy road count as a few scenes

- State: fixed, and no release had it; open for static users along a line, as in 0.5.0
- Rank: 2
- Promises: C3, C4
- Scripts: `noisy_road_sends_no_update`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_noisy_scene_count.py::test_independent_samples_of_a_noisy_road_keep_their_budget`, `::test_two_scenes_whose_labels_overlap_are_no_road`; expected to fail: `::test_static_users_that_stand_evenly_along_a_line_count_once`

## How it showed

Two nodes had 2,000 independent samples each from one road, with 16 values and white noise of a twentieth of their range. Their neighbour with 20 labels scored 57.
It scored 88 without [the count of short readings](bug-noisy-positions-count-as-distinct.md).

## Cause

`data/noise_floor.py` counts how many readings the noise lets one tell apart. On a road that is about 16, and an update needs 21.

## Fix

An update reveals the mean of rows with similar labels. If those means lie along a path without a gap, they reveal the road, as precise readings do, and no scene.
The count now applies only if the longest step between them is over 0.15 of their extent.

| rows | longest step |
| --- | --- |
| 500 or 2,000 of a road, with sweeps (96 sets) | 0.02 to 0.11 |
| 2,000 of a road, with indices (24 sets) | 0.06 to 0.14 |
| 500 of a road, with indices (24 sets) | 0.07 to 0.23 |
| 60 to 2,000 of 2 to 20 static positions (1,440 sets) | 0.20 or more |
| the same of 30 or 40 (576 sets) | 0.15 or more |

On real processes the neighbour scores 88, 73 and 83 on seeds 0 to 2. Seed 1 misses the script's 75, as it does at 48160976 with 72.
On 500 frames of 5 to 30 static positions, the worst gain of an attack in 36 runs is 0.09.

## Cost

Eight or more static users that stand evenly along one line count as a road. On 10 and 16 such users with a noise of 0.15, an attack gains 0.48 and 0.27 against readings of the whole site, as at 48160976,
and at most 0.01 against other points of that line. A road still counts by scene if its labels are only flags, or indices with under about 16 rows for each beam,
since static users would give the same rows.

## Attempts that failed

- Counting the significantly different means of the label groups raised the count from 15 to 28. That budget left the neighbour at 57.
- Disjoint groups, from bisecting the labels, left gaps of up to 0.6 on a road. Dropping the fifth of the groups with most variance left up to 0.3.
