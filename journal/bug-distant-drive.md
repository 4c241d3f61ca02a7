# A long drive far from the site rescales its route

- State: open: If over 15% of a node's positions come from a long drive far from its site, they set the scale, and accuracy at the site falls.
- Rank: 2
- Promises: P100
- Scripts: `distant_drive_rescales_route`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_position_traces.py::test_long_drive_far_away_does_not_rescale_the_route`

## How it showed

300 rows of a drive of 1.4 km, 7 km away, took the score on the route from 92 to 50. 03a54f2 is affected too.

## Cause

Over 15% of the rows are outliers only if they are not spread far more widely than the others.

## Attempts that failed

Without that condition, a road became the outlier of a fixed terminal (bug-distant-positions.md). The two cases differ
only in their absolute size.
