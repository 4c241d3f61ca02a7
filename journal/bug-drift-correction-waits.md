# Drift correction waits longer than release 0.5.0 promised

- State: open
- Rank: 3
- Promises: C92, C93, I116
- Scripts: none
- Found by: an independent model that reviewed the changed tests
- Tests: the three expected failures of `tests/tasks/test_drift_delays.py`, which pass at 48160976

## How it showed

After a neighbour's report, a rotation needs four new labels, where two sweeps or three beam indices sufficed. An obstacle that leaves one beam
for the whole site no longer replaces the earlier labels. [drift-filter.md](drift-filter.md#abstaining) has the figures: 70 fell to 57 after four
labels of a reported rotation, and 92 to 27 after 64 labels of such an obstacle.

## Cause

These are the costs of two fixes, for [outliers after a report](bug-outliers-after-report-rotate-labels.md) and for a
[stuck receiver](bug-stuck-receiver-replaces-labels.md). Each of those faults took a node from 100 to 0, and gives the same labels as the true change.

## What a fix needs

Evidence beyond the labels, such as an operator's statement. Today the operator can delete the outdated samples.
