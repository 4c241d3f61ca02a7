# A wholly new list of classes of another size takes the earlier labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: an independent model that tested the manifests, by reading
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[unrelated-classes-take-labels]`

## How it showed

`publish` and `enroll` accepted `[day, night]` after `[car, bus, bicycle]`. By the rule for renamings, the stored cars would then train as `day`. We did not run that on a node.

## Cause

A new name at the index of a removed one renames it. Labels of another size did not train before [they were kept through class changes](aborted-class-change-ends-task.md).

## Fix

Such an edit is refused, with both remedies.

## Cost

Renaming every class and changing their number takes two changes. A wholly new list of the same size is still a renaming, as in 0.5.0.
