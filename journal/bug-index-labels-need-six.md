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
It was not tried again with a report as a condition.

## Reopened

[An independent model](test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. A fleet could declare that its beams are numbered by angle, and a shift that requires a report was never tried.
