# After a change of `beam_count` is undone, late feedback gets 500

- State: fixed
- Rank: 3
- Scripts: `late_feedback_breaks_new_calibrator`
- Found by: an independent model that tested the clients
- Tests: `tests/serving/test_beam_sets.py::test_feedback_for_a_request_of_a_replaced_calibrator_does_not_calibrate`

## How it showed

After 32 beams became 64 and 32 again, 19 of 20 reports for earlier requests got 500, and so did the next 33 for new ones.

## Cause

The logged requests had the counters of the replaced calibrator, which gave the new one a negative delay.

## Fix

A request's snapshot names its calibrator, and no other takes its rows. They are still stored.

## Cost

None.
