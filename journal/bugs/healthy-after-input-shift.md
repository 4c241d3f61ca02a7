# A node stays healthy after an input shift

- State: fixed
- Rank: 3
- Scripts: `score_ignores_shift`, which checks only the held-out score
- Tests: `tests/node/test_live_score.py::test_input_shift_withholds_the_held_out_score_although_the_new_labels_are_predicted`

## How it showed

In four of four runs, a camera node scored 18 to 33 on night frames after 40 consecutive night labels, and was not `scoring badly`. It had predicted 27 to 31 of those labels.
Under [the earlier alert rule](false-live-score-drop.md), some such runs alerted and others did not.

## Cause

The model has trained on each frame's predecessors, and 40 frames of one drive count as few observations. [The test for an input shift](../live-score.md#withholding-it-after-an-input-shift)
only withheld the held-out score. It was no field of the status and no health problem, since a trained model may handle such a shift well.

## Fix

That test is now `has_input_shift` in the status, the problem `shifted`, and a warning. A node that handles the shift well is reported too, until such rows are 9 to 19% of its own.
