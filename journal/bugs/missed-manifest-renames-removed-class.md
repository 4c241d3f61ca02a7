# A node that misses two manifests answers `tram` for every bicycle

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `missed_manifest_renames_removed_class`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[missed-manifest-renames-removed-class]`

## How it showed

One manifest removed `bicycle`, and a later one added `tram`. A node that was down for both renamed its labels.

## Cause

A manifest had only the latest list, and a new name in a list of the same size is a renaming.

## Fix

The manifest has each task's `class_histories`. The store replays the lists after its own to assign the classes' keys, and converts its labels once.

## Cost

Without a manifest, a node still sees only the lists with which it starts.
