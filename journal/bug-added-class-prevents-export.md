# After an added class and one new label, a node cannot export its samples

- State: fixed
- Rank: 3
- Scripts: `added_class_prevents_export`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_class_changes.py::test_export_has_one_label_size_after_an_added_class`

## How it showed

`samples export` exited with 1, and the HTTP export got 503 for good.

## Cause

An export refused labels of two sizes, although the store knows the classes of each.

## Fix

If the longest list in the selection includes the others, all labels are exported in its size.

## Cost

Such an export reads the samples once more.
