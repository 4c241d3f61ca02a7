# Beam sets miss their coverage if feedback is late or batched

- State: fixed
- Rank: 1
- Scripts: `delayed_feedback_lowers_coverage`
- Found by: an independent model that tested serving
- Tests: `tests/serving/test_beam_sets.py::test_late_or_batched_feedback_keeps_the_coverage_with_small_sets`

## How it showed

With feedback 20 frames late, 95% sets covered 81%.

## Cause

A miss was judged by the threshold at the time of the feedback. In a burst, the first reports raised it, and the later misses counted as hits.

## Fix

A logged request keeps the thresholds with which it was served. The step falls with the root of the delay, and from 25 rows on with the delay itself.
The script covers 94.6%. Synthetic streams of 64 beams, whose error has an autocorrelation of 0.97, give these means of two seeds:

| delay in requests | rows a request | coverage before | now | beams before | now |
| --- | --- | --- | --- | --- | --- |
| 0 | 1 | 95.0 | 95.0 | 9.1 | 9.1 |
| 5 | 1 | 88.8 | 95.0 | 9.1 | 13.0 |
| 20 | 1 | 83.8 | 95.1 | 9.1 | 18.1 |
| 200 | 1 | 81.9 | 95.5 | 9.2 | 13.2 |
| 1,000 | 1 | 82.9 | 97.3 | 9.3 | 13.6 |
| 0 | 100 | 82.3 | 95.4 | 9.2 | 13.6 |
| 5 | 20 | 81.5 | 95.4 | 9.3 | 14.2 |

## Cost

The larger sets of the table, and a slower response to a shift if feedback is late.

## Attempts that failed

The root of the delay alone oscillated at a delay of 1,000, with 56 to 64 beams.
