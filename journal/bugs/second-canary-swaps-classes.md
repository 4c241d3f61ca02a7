# A second canary gives the stored labels of its nodes to other classes

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `replaced_canary_swaps_renamed_classes`, also with `--variant insert`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[second-canary-swaps-classes]`

## How it showed

A canary renamed two classes, and a second one sorted the new names. The group's node swapped their labels, and gave the wrong class for all cars. No release had this bug.

## Cause

The history always returned to the stable list between two canaries. The group's nodes replayed that list, which dropped their names, so the second list was matched by position.

## Fix

A name that the first canary has introduced keeps its class in the second, unless a stable name has that class. The manifest says so with keys (canary-groups-disagree-on-classes.md).

## Cost

Each canary adds a list to the history.
