# A store that misses the naming and a reordering of its classes mislabels its samples

- State: fixed for published changes
- Rank: 2
- Scripts: `restore_mislabels_unnamed_classes`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/storage/test_restored_classes.py::test_labels_without_names_follow_a_missed_naming_and_reordering`, `tests/storage/test_restored_classes.py::test_labels_without_names_ignore_the_list_of_an_aborted_canary`, `tests/storage/test_restored_classes.py::test_labels_without_names_ignore_the_lists_that_preceded_them`

## How it showed

A task went from `class_count` to `classes`, which were then reordered. After the restore of an older backup, cars were bicycles and bicycles were cars.

## Cause

A store without a list took the present one as its first.

## Fix

It first takes the history's earliest stable list. It leaves out the lists that were published before it last ran without names.

## Cost

A new store also has that earliest list. In a fleet without a manifest there is no history, so a store must see the first names before they are reordered.
