# Nodes disagree on a class that one canary renames and the next moves

- State: fixed
- Rank: 2
- Scripts: none
- Found by: the model that fixed bug-second-canary-swaps-classes.md
- Tests: `tests/control/test_class_histories.py::test_all_nodes_agree_on_a_renamed_class_that_a_second_canary_moves`, `tests/control/test_class_histories.py::test_class_that_a_replaced_canary_adds_gets_no_labels_outside_the_group`, `tests/control/test_class_histories.py::test_labels_follow_their_classes_through_random_canaries_on_all_nodes`

## How it showed

A canary renames `car` to `auto`, a second one puts `ambulance` in front, and that is promoted. The group's nodes stored their cars as `auto`, and the others as `ambulance`.

## Cause

The manifest had only lists of names, from which each node inferred the renamings. A node outside the group got both edits as one change, and matched new names by position.

## Fix

`publish` gives each class a key, and the manifest has every list with its keys. A node only translates those to its stored keys. A name keeps its key in the stable list, and otherwise
in the replaced canary's, so a corrected mistake does not spread (bug-replaced-canary-renames-class.md). This replaces the lists that undid a canary.

## Cost

A second canary is refused if a new name would rename one class of the stable list and another of the first canary's. The manifest has one number more for each name.
A node whose stored list no manifest has had still infers that one change.
