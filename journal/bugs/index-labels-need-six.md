# Up to three beam indices do not correct a reported turn

- State: fixed if the task declares `is_numbered_by_angle`. Up to three labels of any form correct nothing, since they are the same data as outliers
- Rank: 3
- Promises: P113
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

After a report, 3 turned indices shift none of 200 older ones. 12 shift them.

## Cause

Indices do not show whether the beams are numbered by angle, so a shift needs a significant gain on the new rows, which takes 6.

## Attempts that failed

[An earlier version](../drift-false-corrections.md) shifted after two indices. On a real lidar site, whose beams form a grid, that took top-1 from 30 to 0.8.

A later attempt required a report, 3 indices, and that 85% of the rows border on an adjacent beam. That fraction is 25% on the lidar site, and 35 to 80% on three real position sites, which it left as they were.
On three real sites with boxes it corrected 60 of 60 turns. But it also rotated 16 of 60 unchanged histories, and 31 of 60 with three random labels, where the present rule rotates none. It was not kept.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. A fleet could declare that its beams are numbered by angle, and a shift that requires a report was never tried.

## Fix

The beam task's argument `is_numbered_by_angle` declares the order. At a reported turn, indices then need the gain that power vectors need, which 3 rows can show.
Without it nothing changes, since a shift would ruin a grid.

On four real sites with boxes, 200 indices were followed by a report and a few new ones, through `BeamTask.correct_labels` with fixed Gaussian features (seeds 720 to 734).
The cells count the changed histories among 60, without and with the declaration.

| new indices | turned by 4 beams | mean top-1 gain | not turned | random labels |
| --- | --- | --- | --- | --- |
| 3 | 0; 32 | 0; 16 | 0; 0 | 0; 0 |
| 4 | 1; 43 | 0; 22 | 0; 1, which lost 37 points | 4; 4, which lost up to 1 |
| 6 | 4; 55 | 2; 30 | 0; 0 | 1; 1 |
| 12 | 60; 60 | 42; 38 | 0; 0 | 0; 0 |

On the tuning seeds 700 to 714, the estimator alone shifted 5 of 480 histories wrongly. Skipping the test of the gain, as power vectors do, corrected 59 of 60 turns from 3 indices,
but also shifted 21 unchanged histories and 32 with random labels. No whole fleet was run.

The declaration now also counts without a report. On the same four sites (seeds 740 to 754), 5, 6 and 8 new indices then correct 23, 36 and 60 of 60 turns, against 1, 8 and 58.
Its cost was nil: none of the 180 unchanged histories, and none of the 180 with random labels, was shifted.
