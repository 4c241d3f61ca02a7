# Nodes disagree on the indices of a task whose class names were removed

- State: fixed
- Rank: 2
- Scripts: none
- Found by: a lead from reading the code
- Tests: `tests/control/test_class_histories.py::test_labels_follow_a_missed_reordering_that_precedes_the_removal_of_names`, `tests/control/test_class_histories.py::test_store_that_begins_without_names_follows_their_return_in_another_order`

## How it showed

In-process, manifests reversed three classes and then replaced the names by `class_count = 3`. A node that had missed the first kept its labels in the earlier order.
A node that was wiped while the task had no names did not move its labels when the names returned in another order, and the others did.

## Cause

A store followed the published lists only while its configuration had names.

## Fix

That of [the reverted trial](bug-reverted-trial-permutes-unnamed-labels.md). A manifest that changes only this order reloads the node.

## Cost

Labels that such a node has already stored in the new order move with the earlier ones.
