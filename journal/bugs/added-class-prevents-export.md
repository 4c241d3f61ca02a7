# After an added class and one new label, a node cannot export its samples

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 3
- Scripts: `added_class_prevents_export`
- Found by: an independent model that tested the clients
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[added-class-prevents-export]`

## How it showed

`samples export` exited with 1, and the HTTP export got 503 for good.

## Cause

An export refused labels of two sizes, although the store knows the classes of each.

## Fix

If the longest list in the selection includes the others, all labels are exported in its size.

## Cost

Such an export reads the samples once more.
