# Feedback with an index for one row and powers for another gets 400

- State: fixed
- Rank: 3
- Scripts: `feedback_refuses_mixed_label_forms`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_feedback.py::test_rows_of_one_feedback_may_have_different_forms`

## How it showed

`{"beam": [12, {"9": -60, "10": -63}]}` was refused.

## Cause

All rows were stacked into one array before the task converted them.

## Fix

Numbers, names and lists are converted separately, and then merged.

## Cost

None for a request with one form.
