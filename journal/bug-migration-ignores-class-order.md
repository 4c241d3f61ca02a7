# A copy from an earlier release gets every label wrong after classes were reordered

- State: fixed
- Rank: 2
- Promises: P138, P150
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_class_changes.py::test_labels_of_an_earlier_release_have_the_classes_of_its_last_model`

## How it showed

A data directory of 0.3.0 that was restored after a reordering scored about 0, and reported over 90
(`restored_backup_swaps_classes`).

## Cause

The migration took the configured order as that of the stored labels.

## Fix

The migration, and a reader of an unmigrated store, take the order from the last commit's model definition.

## Cost

Labels that an earlier release ingested after a reordering, with no commit since, are taken to have the order before
it.
