# The equal frames of an empty road train as one row

- State: fixed
- Rank: 1
- Scripts: `repeated_empty_scan_trains_once`
- Found by: an independent model that tested learning among neighbours
- Tests: `tests/data/test_retention.py::test_frequent_wide_readings_among_distinct_ones_are_no_copies`, `tests/node/test_live_score.py::test_live_score_covers_the_repeats_that_do_not_train`

## How it showed

Half of the frames of a scanner were equal. The node answered all of them wrongly, at a held-out and a live score of 100.

## Cause

Any repeated reading with 8 distinct values counted as [a copy](shuffled-duplicates.md). The recall head compensates only up to 192 rows.
The live score saw only the rows that train.

## Fix

Above 192 rows, a reading that recurs over 8 times as often as the median one is a scene, of which 256 rows train. The script scores 100.
The live score takes all new rows of the buffer except copies.

## Cost

A few samples that were copied many times among many distinct ones now train up to 256 times each.
