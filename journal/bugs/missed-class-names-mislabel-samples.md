# A store that misses the naming and a reordering of its classes mislabels its samples

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `restore_mislabels_unnamed_classes`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[missed-class-names-mislabel-samples]`

## How it showed

A task went from `class_count` to `classes`, which were then reordered. After the restore of an older backup, cars were bicycles and bicycles were cars.

## Cause

A store without a list took the present one as its first.

## Fix

It first takes the history's earliest stable list. It leaves out the lists that were published before it last ran without names.

## Cost

A new store also has that earliest list. In a fleet without a manifest there is no history, so a store must see the first names before they are reordered.
