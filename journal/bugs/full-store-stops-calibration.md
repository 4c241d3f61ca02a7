# A full store stops the calibration of beam sets

- State: fixed
- Rank: 3
- Promises: I22
- Scripts: none
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_feedback.py::test_feedback_that_a_full_store_refuses_still_calibrates`

## How it showed

A node at `storage.sample_limit_bytes` answered feedback with 507, and its sets kept their threshold. After a start they kept all beams.

## Cause

The server calibrated from the labels in the trainer's answer, which an error did not have.

## Fix

The trainer returns the converted labels with a 507 too. The client still gets 507, and a repeated feedback counts once.

## Cost

None: the labels were converted already.
