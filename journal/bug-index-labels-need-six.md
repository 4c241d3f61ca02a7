# Up to three beam indices do not correct a reported turn

- State: open: If the labels are beam indices, a turned antenna is corrected only after 6 or more new ones, even with a neighbour's report.
- Rank: 3
- Promises: P113
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/tasks/test_index_labels_after_report.py`

## How it showed

After a report, 3 turned indices shift none of 200 older ones. 12 shift them.

## Cause

Indices do not show whether the beams are numbered by angle, so a shift needs a significant gain on the new rows, which takes 6.

## Attempts that failed

[An earlier version](drift-false-corrections.md) shifted after two indices. On a real lidar site, whose beams form a grid, that took top-1 from 30 to 0.8.

A later attempt required a report, 3 indices, and that 85% of the rows border on an adjacent beam. That fraction is 25% on the lidar site, and 35 to 80% on three real position sites, which it left as they were.
On three real sites with boxes it corrected 60 of 60 turns. But it also rotated 16 of 60 unchanged histories, and 31 of 60 with three random labels, where the present rule rotates none. It was not kept.

## Reopened

[An independent model](test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. A fleet could declare that its beams are numbered by angle, and a shift that requires a report was never tried.
