# The live score skips one of two interleaved users

- State: fixed
- Rank: 2
- Scripts: `live_score_skips_interleaved_users`
- Found by: an independent model that tested learning
- Tests: `tests/node/test_live_score.py::test_live_score_covers_all_interleaved_users`

## How it showed

All answers for the second user were wrong, and the live score was 99.

## Cause

A round's new rows were subsampled with a constant stride from the first row.

## Fix

The 32 rows with the least pseudo-random keys are predicted. The loader's probes, the rule for units and the test for an input shift take one row at a
pseudo-random offset from each block (`data/subsampling.py`).

The margin also took interleaved drives for independent rows, and covered the true score in 28 and 39% of windows with two and three users. It now finds a row's
previous frame among the last 8 rows, and covers 97 and 99% (`tests/node/test_live_score.py::test_margin_covers_the_true_score_of_interleaved_drives`).

## Cost

The margin of interleaved drives is wider. As many rows are predicted as before; the time was not measured.
