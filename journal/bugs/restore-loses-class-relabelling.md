# A restore from before a task or a class loses its relabellings

- State: fixed
- Rank: 2
- Scripts: `restore_loses_class_relabelling`
- Found by: an independent model that tested the clients
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[restore-from-before-the-class]`

## How it showed

A file that was ingested again after the restore got its withdrawn labels back, if the classes had been reordered.

## Cause

The records' hashes use the class keys of their store. A restored store numbered the classes that it lacked in their present order.

## Fix

The import takes the file's keys for each class on which no stored hash depends: those of a task without stored labels, and those that the store has added at this opening (`align_new_keys`).

## Cost

The import reads the array names of all samples. If it is interrupted before its first transaction, the classes that the store has added to a known task keep their own keys.
