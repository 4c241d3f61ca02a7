# A reverted trial leaves the labels of a task without class names permuted

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: a model that read the code of manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[reverted-trial-permutes-unnamed-labels]`

## How it showed

A node with `class_count = 3` missed a manifest that named the classes. It tried the next one, which reversed them, and reverted that trial. Its labels 0, 1 and 2 were then 2, 1 and 0.

## Cause

The trial gives the stored labels the new order. A task without names kept the store's last order, whatever had led to it.

## Fix

The indices of a task without names have the order of its last stable published list of that size (`get_stored_class_names`). After a revert with no such list, they have that of the first one in the trial's history.

## Cost

None measured. If unpublished names preceded the first manifest, and its first list has another order, a revert leaves that order, as before.
