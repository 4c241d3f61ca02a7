# Independent samples of a noisy road count as a few scenes

- State: closed as a limit. The fix below is deleted, since static users along a line leaked through it; [such rows send no update](noisy-positions-count-as-distinct.md#the-rule-that-replaced-the-exemptions)
- Rank: 2
- Promises: C3, C4
- Scripts: `noisy_road_sends_no_update`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_noisy_scene_count.py::test_road_has_a_budget_only_if_its_noise_could_not_hide_a_few_static_users`, `::test_static_users_along_a_road_whose_sweeps_fade_into_each_other_count_once`

## How it showed

Two nodes had 2,000 independent samples each from one road, with 16 values and white noise of a twentieth of their range. Their neighbour with 20 labels scored 57.
It scored 88 without [the count of short readings](noisy-positions-count-as-distinct.md).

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

## Static users along a line

That rule took eight or more static users on one line for a road. On 10 and 16 such users with a noise of 0.15, an attack gained 0.48 and 0.27 against readings of the whole site, as at 48160976,
and at most 0.01 against other points of that line.

The rows must now also fill their path. Either the positions that their labels predict have a smooth density, or rows with equal labels spread along the path by 4 standard errors beyond their noise.
The table has the clustering ratio, whose limit is 1.7, or for indices the spread. Each cell has 12 sets, with noises of 0.1 and 0.2.

| rows | a road | 10 to 24 static users |
| --- | --- | --- |
| 2,000, sweeps with up to 0.2 dB of fading | 0.9 to 1.4 | 9 to 12 |
| 300, the same | 0.8 to 1.2 | 1.8 to 2.9 |
| 2,000, indices | spread 1 to 15 | spread under 1 |
| 2,000, sweeps with 2 dB of fading | 1.0 to 1.5 | **1.2 to 2.1** |
| 300, the same | 0.7 to 1.3 | **0.7 to 1.5** |

## Cost

A road counts by scene if its labels are only flags, or indices with under about 16 rows for each beam or with a noise near a beam's length of road. So can a road with a busy stop.
Its node then trains `local` encoders, and still receives the shared ones. Static users whose sweeps fade into each other still count as a road, and so can several for each index.

## Attempts that failed

- Counting the significantly different means of the label groups raised the count from 15 to 28. That budget left the neighbour at 57.
- Disjoint groups, from bisecting the labels, left gaps of up to 0.6 on a road. Dropping the fifth of the groups with most variance left up to 0.3.
- The correlation of readings and labels among rows with the nearest labels was as high for 16 static users with fading sweeps as for a road, and missed roads of 300 rows.
