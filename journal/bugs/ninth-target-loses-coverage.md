# A ninth pair of coverage and tolerance lowers the coverage of all

- State: fixed
- Rank: 3
- Promises: I22, I23
- Scripts: `ninth_target_loses_coverage`
- Found by: an independent model that tested the clients
- Tests: `tests/serving/test_beam_sets.py::test_many_targets_keep_their_coverage_with_late_feedback`, `tests/serving/test_beam_sets.py::test_number_of_trackers_is_bounded`

## How it showed

With nine pairs in turn and feedback 20 frames late, 95% sets covered 90%.

## Cause

The node kept the eight most recent trackers, so each request built one again from the last 300 rows. That lost the sum of the earlier misses, and took the feedback for immediate.

## Fix

No tracker is dropped. After eight, a pair is rounded to the next stricter one of a grid of 16. A new tracker's replay uses each row's step and delay.

## Cost

A rounded pair gets larger sets than it needs, until the process restarts. Feedback updates up to 24 trackers in place of 8.

## Attempts that failed

Only replaying with the delay. On reflections of 30 frames with bursts of 100, nine pairs covered 80%.
