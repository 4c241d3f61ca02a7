# A reverted trial leaves the labels of a task without class names permuted

- State: open
- Rank: 2
- Scripts: none
- Found by: a model that read the code of manifests
- Tests: expected to fail: `tests/control/test_class_histories.py::test_labels_without_names_keep_their_indices_after_a_reverted_trial_of_reordered_names`

## How it showed

A node with `class_count = 3` missed a manifest that named the classes. It tried the next one, which reversed them, and reverted that trial. Its labels 0, 1 and 2 were then 2, 1 and 0.

## Cause

The trial gives the stored labels the new order. A task without names keeps the store's last order, which is right if an operator removes the names, but not after a revert.
From reading, the earlier labels are right again once the node applies the manifest, and those that arrived in between are then permuted.

## Why it is open

The store cannot tell a revert from removed names. The configuration would have to give it the order that the indices had before the trial.
