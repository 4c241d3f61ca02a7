# The interleaved frames of two users make the drift correction overwrite correct labels

- State: fixed
- Rank: 1; 2 for 16 or more users
- Promises: C92 to C94
- Scripts: `simultaneous_drives_rotate_labels`
- Found by: an independent model that tested learning
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

With the drives of DeepSense 6G scenario 8 merged in pairs, the score on other drives fell from 77 to under 10.

## Cause

Both stages measured the dependence of rows at lag 1. With two users every step is large, so each frame was an observation, and one drive's
position error counted hundreds of times. Each switch between the users also counted as a pass of the site.

## Fix

`tasks/drift/interleaving.py` finds each row's previous frame among the 64 rows before it. The blocks, the estimator's independence and its
count of passes use that frame. A step is divided by its lag, so simultaneous drives count like one. Rows without interleaving keep lag 1, and
their results. The script's least score is now 75, from a first of 79.

Synthetic sites with a position error of 0.64 beams for each drive, ten seeds each, in turns and in random order:

| users, frames of a drive | histories with a changed label |
| --- | --- |
| 2, 30; 2, 60; 3, 100; 5, 60; 8, 100; 12, 150 | 0 of 120 |
| 16, 60 | 8 of 20; at worst 15% of the labels are over 1.5 beams off |

Before the fix, all ten cases of the test failed. None of 600 histories of independent rows counts as interleaved.

## Cost

A rotation among `n` simultaneous users needs as much time as among single drives, and so `n` times the labels.

## Sixteen or more fast users

Sixteen users who each move a sixtieth of the road in a frame leave no excess of near rows, so they count as independent. Their mean position error was then
a significant rotation of a quarter to half a beam, or a local change.

A correction must now exceed the labels' scatter, which is the median distance between the best beams of the most similar rows at other times.
On 180 synthetic histories with 8 to 32 users, the false rotations had up to 1.0 times that scatter, and the false local changes up to 5.4 times. The limits are 1.25 and 6.
None of 60 further histories with 16, 24 and 32 users then changed. A larger mean error of the users gives the same rows as a rotation, and is still followed.

The cost, on DeepSense 6G positions with fixed Gaussian features, with the events of `benchmarks.task_study.changes` and seeds 101 to 105. Each cell is the percentage of
earlier labels within 2 beams of the truth, after 8 to 32 rows or 4 and 8 drives:

| scenario | rotation, rows: 48160976; now | rotation, drives | obstacle, rows | obstacle, drives |
| --- | --- | --- | --- | --- |
| 1 | 90; 90 | 78; 77 | 77; 77 | 83; 86 |
| 2 | 97; 97 | 64; 63 | 75; 75 | 71; 75 |
| 3 | 48; 42 | 0; 0 | 69; 69 | 70; 70 |
| 8 | 91; 91 | 80; 80 | 76; 76 | 84; 84 |

Only the fall in scenario 3, which has the largest position errors, is due to this limit. Without an event, all are 100.

## Attempts that failed

- One distribution of `p`. A strict one missed 12 users, and a weak one took two users in random order for one.
- Searching 16 rows wherever consecutive rows are near. Independent rows from a narrow strip then merged into a few blocks, and an obstacle there was not followed.
  Thresholds on that nearness (0.1, 0.25 and 0.33 of the rows, or 0.3 of the RMS distance) each failed another case.
- Replacing the lag-1 steps. That gave noisy fast recordings more blocks, so the slower of both steps counts.
- Breaking ties by the smallest lag. Eight discrete readings then looked like eight users.
- Requiring that the earlier rows make a new label less probable than its base rate, by a factor of 1 to 3. Of the 20 histories with 16 users, 2 to 4 still changed.
