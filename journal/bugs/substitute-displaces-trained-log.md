# A wiped node with few labels serves its substitute in place of a trained log

- State: fixed
- Rank: 1
- Promises: P26, P63
- Scripts: `substitute_displaces_trained_log`, `substitute_displaces_weaker_log`
- Found by: an independent model that tested [the substitute](wiped-node-in-rollout.md), which caused it
- Tests: `tests/node/test_replaced_logs.py::test_wiped_node_with_few_labels_takes_a_trained_log`, `tests/mixture/test_selection.py`

## How it showed

In a rollout with too few rows to decide, a wiped node with 20 labels fell from 58 to 28. The new encoder gave 51.
The same happened if the neighbours had found the new encoder 10 points worse.

## Cause

Without a comparison the substitute was always preferred, however few labels had trained it.

## Fix

Label evidence breaks that tie: a node with under 200 labels takes a log that has learned from twice as many, unless
the log is untrained, or its pooled loss exceeds 100 / sqrt(labels) points. Substitutes on 20 and 70 labels had lost
30 and 18 points. The numbers were not tuned.

## Cost

Such a node serves a new encoder that is somewhat worse than the retained one, or that no node can compare.
