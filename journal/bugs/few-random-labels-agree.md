# A few random labels can agree on a turn

- State: fixed
- Rank: 2
- Promises: P114
- Scripts: none
- Found by: the work on memorised-random-labels.md
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

Without a report, 4, 8 and 16 random arrivals changed the older labels in 8, 5 and 1 of 300 histories.

## Cause

Four labels must suffice for a turn and its report. Random ones that are displaced alike are the same input.

## Attempts that failed

A prior of random labels 100 times as high left 1 of 60 such turns, and lowered a true turn's report from 0.95 to 0.81.

## Fix

A rotation without a report needs 5 labels, and must predict them clearly better than the hypothesis of random labels.
Of 120 histories each with 4, 5, 6 and 8 random labels, none rotates.
See [the filter](../drift-filter.md).
