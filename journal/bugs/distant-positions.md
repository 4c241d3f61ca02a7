# Positions from a depot, or lost fixes, rescale the route

- State: fixed
- Rank: 1
- Promises: P100
- Scripts: `distant_positions_rescale_route`, `lost_fixes_rescale_position_traces`, `no_fix_majority_rescales_positions`, `fixed_terminal_rescales_drives`
- Found by: independent models that tested files and the fixes
- Tests: `tests/data/test_retention.py::test_distant_coordinates_are_outliers_of_a_quantised_route`, `tests/data/test_position_traces.py::test_lost_fixes_do_not_rescale_the_other_fixes_of_a_trace`, `tests/data/test_position_traces.py::test_majority_without_a_fix_does_not_rescale_the_other_positions`

## How it showed

200 rows from 7 km away took the score from 95 to 63. Eight fixes of (0, 0) took a trace of 20 fixes from 66 to 6, and a
majority of them took single positions from 91 to 12.

## Cause

The outlier quantile was over distinct values, of which quantised coordinates have few. Only whole rows could be
outliers, and the median was over all rows. The code head had a plain mean and deviation of its own.

## Fix

The quantile is the lower of that over distinct values and that over rows, and world coordinates end at the first wide
gap. Distant integers among fractional coordinates are markers. The code head uses the same statistics. The three
scripts give 94.4, 67.6 and 92.8.

## Cost

Rows at the distant place are compressed logarithmically, so a model resolves little there.

## Attempts that failed

Ending at any gap of 8 times the distance made a road the outlier of a fixed terminal with 54% of the rows: 91 to 29.
The gap is now 32 times, and the rows beyond it must not be spread far more widely than those before it.
