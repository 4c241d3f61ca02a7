# Nodes disagree on the indices of a task whose class names were removed

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: a lead from reading the code
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[missed-reordering-before-unnamed-classes]`

## How it showed

In-process, manifests reversed three classes and then replaced the names by `class_count = 3`. A node that had missed the first kept its labels in the earlier order.
A node that was wiped while the task had no names did not move its labels when the names returned in another order, and the others did.

## Cause

A store followed the published lists only while its configuration had names.

## Fix

That of [the reverted trial](reverted-trial-permutes-unnamed-labels.md). A manifest that changes only this order reloads the node.

## Cost

Labels that such a node has already stored in the new order move with the earlier ones.
