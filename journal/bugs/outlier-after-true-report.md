# After a neighbour's true turn, one outlier turns an unchanged node's labels

- State: fixed
- Rank: 2
- Promises: P114
- Scripts: none
- Found by: the journal
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

The test shifts the one label that follows a report by 5 beams, and all labels turn.

## Cause

P113 promises a correction from one label after a report. That label and an outlier of the same shape are the same
input, so no rule can follow one and ignore the other. P114 states this exception.

## Attempts that failed

Requiring two labels breaks P113. `retained_model_ignores_rotation_report` and `restart_discards_antenna_correction` each
turn an antenna and give one label, and both then scored 0. outlier-outlasts-next-label.md shortens the false turn.

## Fix

A report counts only for a change point with two or more labels after it. One label no longer corrects a true rotation.
See [the filter](../drift-filter.md).
