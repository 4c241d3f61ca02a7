# A class that is added after another was removed inherits its samples

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Promises: P138
- Scripts: none
- Found by: an independent model that tested ingest and the file readers
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[added-class-inherits-labels]`

## How it showed

After [car, bus, bicycle], [car, bus] and [car, bus, truck], all stored bicycles were trucks
(`class_added_after_removal_inherits_labels`).

## Cause

A new name counted as a renaming in the earlier list of the same size, although that class had left before.

## Fix

Only a class of the last list can be renamed. Labels of a list that has lost a class move to a larger size, which is
that of all known classes if no other list holds them.

## Cost

Those labels do not train until their files are ingested again. Replacing a name in one edit is still a renaming.
