# A node stays healthy after an input shift

- State: open: If each frame of a drive is labelled at once, a node that fails after nightfall can stay `healthy` for over 40 labels, although its held-out score is withheld.
- Rank: 3
- Scripts: `score_ignores_shift`, which checks only the held-out score
- Tests: none

## How it showed

In four of four runs, a camera node scored 18 to 33 on night frames after 40 consecutive night labels, and was not `scoring badly`. It had predicted 27 to 31 of those labels.
Under [the earlier alert rule](bug-false-live-score-drop.md), some such runs alerted and others did not.

## Cause

The model has trained on each frame's predecessors, and 40 frames of one drive count as few observations. [The test for an input shift](live-score.md#withholding-it-after-an-input-shift)
only withholds the held-out score. It is no field of the status and no health problem, since a trained model may handle such a shift well.
