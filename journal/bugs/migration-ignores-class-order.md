# A copy from an earlier release gets every label wrong after classes were reordered

- State: fixed
- Rank: 2
- Promises: P138, P150
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/compatibility/test_class_stores.py`, `tests/storage/test_class_changes.py::test_labels_of_an_earlier_release_have_the_classes_of_its_last_model`

## How it showed

A data directory of 0.3.0 that was restored after a reordering scored about 0, and reported over 90
(`restored_backup_swaps_classes`).

## Cause

The migration took the configured order as that of the stored labels.

## Fix

The migration, and a reader of an unmigrated store, take the order from the last commit's model definition.

A directory of 0.2.0 or 0.3.0 that never ran a node has no commit, so a restore after a reordering still mislabelled it in a fleet without a manifest
(a lead of an independent model that tested the operator's tools). Restored labels without any class list now take the first order in `identity.key.corrections`,
whatever the store's `class_key_id`.

## Cost

Labels that an earlier release ingested after a reordering, with no commit since, are taken to have the order before
it. If the corrections file is lost too, nothing records the order of a directory without a commit.
