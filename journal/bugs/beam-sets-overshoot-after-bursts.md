# Beam sets have all beams after a shift, if feedback arrives in bursts

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested serving
- Tests: `tests/serving/test_beam_sets.py::test_sets_stay_small_after_a_shift_with_feedback_in_bursts`

## How it showed

With feedback after every 100 or 500 frames, 39 or 88% of the sets after a shift had all 64 beams. Release 0.5.0 had small sets there, and missed the coverage.

## Cause

[The fix for late feedback](late-feedback-lowers-coverage.md) took the delay from the rows that had calibrated since a request. The first rows of a burst follow none, so they took full steps.
The pause before a burst also counted as sparse feedback, which quadrupled those. The threshold then passed the beam count, and only hits could lower it.

## Fix

The requests that still await their feedback count as the delay too. The interval is measured between the labelled requests, and not between the arrivals of feedback.
Beyond the largest nonconformity of the last 300 rows, the threshold follows the sum at a quarter of its rate. It remains unbounded, so the coverage still holds on any stream.

Synthetic streams of 64 beams, as means of three seeds. Each cell has the coverage, the beams and the percentage of sets with all beams, on 4,000 rows:

| stream | feedback | before | now |
| --- | --- | --- | --- |
| The scores move by 5 beams at the first row | immediate | 94.9, 14.0, 0 | 94.9, 13.5, 0 |
| the same | bursts of 100 | 93.6, 39.6, 39 | 93.6, 13.6, 0 |
| the same | bursts of 500 | 87.5, 56.4, 88 | 87.5, 16.2, 0 |
| The error grows eightfold at the first row | bursts of 500 | 91.2, 45.1, 58 | 87.0, 15.3, 0 |
| Reflections of 30 frames | 20 frames late | 95.0, 35.6, 18 | 94.9, 24.3, 0 |
| the same | bursts of 500 | 96.2, 39.7, 33 | 91.2, 19.5, 0 |

## Cost

With bursts of 500, the misses before the first feedback are made up more slowly, as the fourth and the last row show. From 600 rows on, those have 96.5 and 92.4.
