# After an aborted canary with another number of classes, the stored labels do not train

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `abort_of_added_class_ends_task`, `rejected_manifest_ends_task`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[aborted-class-change-ends-task]`

## How it showed

A canary added a class, and its node's files were ingested again. After the abort the task answered 503 until another `ingest`. In a test where the canary removed a class, only that class's labels trained after the abort.
A node that had reverted the trials of a removed and an added class answered 503 too.

## Cause

Only labels with the configured number of values trained, and only `ingest` converted the others.

## Fix

The loader converts each label whose class the configured list has, by the store's class keys, as `ingest` does. Named classes can now be added and removed without an `ingest`.

## Cost

A node answers at once after a class is added, and never names that class until it has labels for it. Classes without names still need the `ingest`.
