# A restore or a wipe while a class is removed erases the relabellings to that class

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `restore_in_canary_loses_relabelling`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[restore-erases-removed-class]`

## How it showed

Ten samples were relabelled to `bus`, a canary removed that class, and an earlier backup was restored. After the canary's abort, they had no label. After a wipe, their records lost it too.

## Cause

A record's label was converted only to the last list of classes, and was removed if that lacked its class.

## Fix

Such a label takes the latest stored list that has its classes, like the label of a node that kept its disk. Another store's keys are translated for removed classes too.

## Cost

None.
