# Blockage horizons that are 10 ms apart are smoothed into a line

- State: fixed
- Rank: 2
- Promises: P110
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/tasks/test_label_scales.py::test_close_horizons_keep_a_short_blockage`

## How it showed

With 1,000 rows, a blockage at two of eight such horizons had targets below 0.5.

## Cause

The penalty on curvature was per 0.1 s, so it was 100 times as strong at 10 ms.

## Fix

It is per least step between the horizons, if that is under 0.1 s.

## Cost

None measured.
