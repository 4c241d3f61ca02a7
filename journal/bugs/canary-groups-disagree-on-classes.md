# Nodes disagree on a class that one canary renames and the next moves

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: the model that fixed second-canary-swaps-classes.md
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[canary-groups-disagree-on-classes]`

## How it showed

A canary renames `car` to `auto`, a second one puts `ambulance` in front, and that is promoted. The group's nodes stored their cars as `auto`, and the others as `ambulance`.

## Cause

The manifest had only lists of names, from which each node inferred the renamings. A node outside the group got both edits as one change, and matched new names by position.

## Fix

`publish` gives each class a key, and the manifest has every list with its keys. A node only translates those to its stored keys. A name keeps its key in the stable list, and otherwise
in the replaced canary's, so a corrected mistake does not spread (replaced-canary-renames-class.md). This replaces the lists that undid a canary.

## Cost

A second canary is refused if a new name would rename one class of the stable list and another of the first canary's. The manifest has one number more for each name.
A node whose stored list no manifest has had still infers that one change.
