# After a restore, a relabelled sample gets the class that has taken its class's former name

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `restore_relabels_to_reused_name`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[reused-class-name-changes-relabelling]`

## How it showed

A sample was relabelled to `van`, which was renamed to `truck`, and a new class was named `van`. After a restore, the sample had the new class.

## Cause

A record's label was converted by the names that its classes had when it was written.

## Fix

The class history first gives those classes their present names (`rename_classes`). The stored keys cannot decide, since they can differ between machines.

## Cost

None: it is one lookup for each relabelled record. A fleet without a manifest has no history, and still converts by name.
