# An altitude that decides a rare task is ignored

- State: fixed
- Rank: 2
- Scripts: `altitude_of_rare_task_is_ignored`
- Found by: an independent model that tested learning among neighbours
- Tests: `tests/data/test_coordinate_scales.py::test_altitude_that_decides_only_a_rare_task_is_kept`, `tests/data/test_coordinate_scales.py::test_statistics_cover_both_of_two_interleaved_users`

## How it showed

With 100 blockage labels among 6,000 beam labels, F1 was 65 against 100.

## Cause

[The test of the altitude](drifting-altitude.md) chose neighbours among all rows, whose missing targets were 0.

## Fix

Each task is tested on its own rows, from 12 on. The script scores 100. This test, the statistics of the frames and the tests of scenes also subsampled with a
constant stride, which saw only some of several interleaved users. They now use `data/subsampling.py`.

The choice of scale between a site and a long drive had the same mistake, and now tests each task on its own rows too
(`tests/data/test_coordinate_scales.py::test_rare_task_chooses_the_scale_of_its_site_beside_a_long_drive`).

## Cost

One test for each task in place of one for all. Its time was not measured.
