# Labels from the strip beside an obstacle cancel its correction

- State: open: If the newest labels all come from the unchanged strip beside a new obstacle, they can cancel the correction for that obstacle; delete the samples from before it.
- Rank: 2
- Promises: P63, P113
- Scripts: `adjacent_rows_cancel_drift_correction`
- Found by: an independent model that tested the fixes
- Tests: `tests/tasks/test_repaired_antenna.py::test_rows_from_the_strip_beside_an_obstacle_cancel_no_correction`

## How it showed

On one seed of four, the score behind the obstacle fell from 89 to 0. It was 66 or more before the [test for an undone change](bug-repaired-antenna.md).

## Cause

The residual head is smooth, so it also changes the strip, whose labels then contradict it as if the obstacle were gone.
That test stays, since a removed obstacle would otherwise keep its correction, with a score of 0 there.

The change that caused this stays: without it, every antenna that is turned back takes the score from 100 to 16 or less.
