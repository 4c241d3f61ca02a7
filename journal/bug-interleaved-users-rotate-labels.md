# The interleaved frames of two users make the drift correction overwrite correct labels

- State: fixed for up to 12 users; open for about 16 or more fast ones
- Rank: 2 for what remains; the fixed case had rank 1
- Promises: C92 to C94
- Scripts: `simultaneous_drives_rotate_labels`
- Found by: an independent model that tested learning
- Tests: `tests/tasks/test_correct_labels_stay.py`: `test_interleaved_users_are_no_change_of_the_site`, `test_rotation_among_interleaved_users_is_corrected`,
  `test_independent_rows_are_not_interleaved`, and the expected failure `test_many_fast_users_are_no_change_of_the_site`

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

## What remains

Sixteen users who each move a sixtieth of the road in a frame leave no excess of near rows. Without a stream id the node cannot tell
them from independent rows. The wrong correction is the users' mean position error.

## Attempts that failed

- One distribution of `p`. A strict one missed 12 users, and a weak one took two users in random order for one.
- Searching 16 rows wherever consecutive rows are near. Independent rows from a narrow strip then merged into a few blocks, and an obstacle there was not followed.
  Thresholds on that nearness (0.1, 0.25 and 0.33 of the rows, or 0.3 of the RMS distance) each failed another case.
- Replacing the lag-1 steps. That gave noisy fast recordings more blocks, so the slower of both steps counts.
- Breaking ties by the smallest lag. Eight discrete readings then looked like eight users.
