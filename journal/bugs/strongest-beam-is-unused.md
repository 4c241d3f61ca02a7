# Feedback with only the strongest beam neither trains nor calibrates

- State: fixed
- Rank: 3
- Scripts: `strongest_beam_feedback_is_unused`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_feedback.py::test_strongest_beam_alone_trains_and_calibrates_as_its_index`

## How it showed

After 100 reports with `includes_best_beam` and one power, all were unusable, and `beam_set` still had all 32 beams.

## Cause

A sweep with one power names no best beam, and the flag never reached the trainer.

## Fix

With the flag, the trainer stores such a sweep as its beam's index.

## Cost

None: a stored sweep is normalised to its maximum, so its only power was 1.
