# A fleet that starts before its labels arrive serves a half-trained encoder

- State: fixed
- Rank: 2
- Promises: C3, C4
- Scripts: `labels_after_start_leave_encoder_untrained`
- Found by: an independent model that tested the log
- Tests: `tests/sync/log/test_served_learning.py`

## How it showed

Three real nodes ran for 20 rounds, and then got 2,000, 40 and 60 labels. The node with 40 stayed at 89 points. It reached 99 if the labels came at once, and also before [the movement limit](copies-disagree-at-bound.md), which no release had.
In a simulated fleet of four, a linear probe of the served encoder ended at 51 points, against 77 without the limit. The same happened if all labels were deleted, and others arrived later.

## Cause

A log's first 16 entries are not limited, and empty entries counted. The first steps were then limited, while the averaging rate declined with each of them. The log converged before the served weights had left the initial ones behind.

## Fix

14 unlimited entries remain for as long as the schedule is at its first step. A fleet that has its labels from the start has as many left at that step, so it is unchanged.
The real node now reaches 97. The tests' probes give 81 and 82 points after 14 rounds, from 28.

## Cost

A holder that misses one of these entries differs until it has caught up, as in any new log.
