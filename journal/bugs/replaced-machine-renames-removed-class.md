# A backup on a new machine gives a removed class's labels to another

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `replaced_machine_renames_removed_class`, also with `--variant move`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[replaced-machine-renames-removed-class]`

## How it showed

A backup from before two changes of `classes` was restored beside the current `nodes/ID/`. The node answered `tram` for every bicycle.

## Cause

Its first start had no manifest, and matched the two lists directly.

## Fix

`publish` and `enroll` write the manifest's class histories to each node's directory. A node uses them until it has applied a manifest.

## Cost

Each published change of `classes` writes one file for each node. A machine that is installed from an older copy of its directory still infers the change.
