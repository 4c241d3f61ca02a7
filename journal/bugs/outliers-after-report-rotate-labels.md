# After a neighbour's rotation, two outliers rotate all labels

- State: fixed
- Rank: 2 (B35)
- Scripts: `two_outliers_rotate_all_labels`
- Found by: an independent model that tested the known bugs
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A node with 1,000 labels fell from 100 to 0, and stayed there until further labels arrived.

## Cause

With a report, the estimator accepted two labels. The filter accepted four, of which three could be outliers.

## Fix

Four labels must support any rotation, as they already had to for the node's own report. The filter's own rotation needs six observations after a report.
The script keeps 100 points.

## Cost

A report saves one label in place of three. [drift-filter.md](../drift-filter.md#abstaining) has the figures. Four equal outliers after a report
are still a rotation, since they are the same input; the next labels undo it in the round of their arrival.

## Attempts that failed

Raising only the estimator's minimum left three outliers beside one correct label to the filter, which rotated in all five seeds.
