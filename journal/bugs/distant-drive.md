# A long drive far from the site rescales its route

- State: fixed
- Rank: 2
- Promises: P100
- Scripts: `distant_drive_rescales_route`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_coordinate_scales.py::test_long_drive_leaves_the_accuracy_at_the_site`, `tests/data/test_coordinate_scales.py::test_fixed_terminal_leaves_the_accuracy_on_the_road`

## How it showed

300 rows of a drive of 1.4 km, 7 km away, took the score on the route from 92 to 50. 03a54f2 is affected too.

## Cause

The drive set the scale. By their coordinates alone, a site beside a drive looks like a fixed terminal beside a road.

## Fix

A dense part of the coordinates sets the scale if grid cells at that scale explain significantly more of the labels. The
code head tries both scales. Scores on real drives, after 800 rows at the site:

| other rows | before | now |
| --- | --- | --- |
| none | 91 | 91 |
| 300, 7 km away | 50 | 92 |
| 300 of a drive from the site | 30 | 92 |
| 2,000, 7 km away | 5 | 85 |

Beside a fixed terminal, it stays at 90 to 92.

## Cost

The model resolves little outside the chosen part. A site needs an eighth of the rows to be chosen.

## Attempts that failed

Taking all rows beyond a gap for outliers made a road the outlier of a fixed terminal (distant-positions.md).
