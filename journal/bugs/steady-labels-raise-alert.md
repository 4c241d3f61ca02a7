# A parked vehicle or a period without blockage fires the accuracy alert

- State: fixed
- Rank: 2
- Scripts: `steady_labels_raise_false_alert`
- Found by: an independent model that tested learning
- Tests: `tests/node/test_live_score.py::test_only_larger_errors_cause_a_drop_and_steady_labels_do_not`

## How it showed

With unchanged answers, `live_score` was 0 and the node `scoring badly` in 23 to 29 of 30 rounds.

## Cause

R² and F1 were computed from the window's own variance and blockages, and compared with scores on all labels.

## Fix

`Task.bind_population` gives the task that scores a part of the labels, for the live and the held-out score. R² refers to at least the variance of all training labels.
F1 scales the false positives down if the odds of blockage are under half of those of all labels. Without a blockage there is no score.

## Cost

False positives in a window without any blockage raise no alert. A user's task is scored on the window alone, as before.
