# Reordering a task's classes swaps the meaning of the stored labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Promises: P89, P138
- Scripts: none
- Found by: a review of format 4
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[reordered-classes-swap-labels]`, `tests/storage/test_repeated_ingest.py::test_labels_follow_classes_that_are_reordered_or_renamed`

## How it showed

In the test, samples of `bus`, `car` and `van` were loaded as `van`, `bus` and `car`. In the first version of format 4,
a renamed class also made a repeated ingest fail with 409.

## Cause

A label is stored by class index, and the store did not know the names.

## Fix

The manifest records each task's classes, and a start permutes the stored labels if their order has changed
(`storage/class_changes.py`). Hashes and derived ids use the first names and order.

## Cost

That start rewrites the affected samples in one transaction.
