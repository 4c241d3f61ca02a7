# Nodes disagree on a class that one canary renames and the next moves

- State: open
- Rank: 2
- Scripts: none
- Found by: the model that fixed bug-second-canary-swaps-classes.md
- Tests: `tests/control/test_class_histories.py::test_all_nodes_agree_on_a_renamed_class_that_a_second_canary_moves` (expected failure)

## How it showed

A canary renames `car` to `auto`, a second one puts `ambulance` in front, and that is promoted. The group's nodes store their cars as `auto`, and the others as `ambulance`.

## Cause

A node outside the group gets both edits as one change, and matches new names by position. So does a node of the group that misses both canaries, and one that misses several of them may. Replaying the replaced canary everywhere would spread its mistakes to the fleet (bug-replaced-canary-renames-class.md).

## Fix

None. Promote a renaming before the next change to `classes`.
