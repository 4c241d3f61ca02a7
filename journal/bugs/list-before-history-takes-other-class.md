# A store whose class list precedes the manifest's history gives a removed class's labels to an added one

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `list_before_history_takes_other_class`, `missed_removal_takes_added_class`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[list-before-history-takes-other-class]`

## How it showed

A node missed a reordering that 0.5.0 published, and then the addition of `tram` and the removal of `bus`. All 92 buses became trams.

## Cause

The history starts with the last list of 0.5.0. A store with another list ignored all of it, and took every missed change for one edit.

## Fix

A list that the history lacks counts as an edit of the first published one with the most of its names, and the history applies from there. A revert takes the same steps back.
A first version gave a tie to the configured list. A removal and a later addition always tie, as an independent model that tested the fix found.

## Cost

If a node has an unpublished list with an added class, and that class is published under another name, its labels stop training. They stay stored, and train again once the old name is added.
The store then has the same list and history as after a missed removal and a later addition, so no rule can serve both. Only this choice gives no label another class. Publishing the draft before the renaming avoids it.

## Limit

Nothing records the lists from before the history. Several missed changes from then count as one, and a later list with the same names counts as the store's own.
Of 12,000 random sequences, 87 mislabelled a store and 32 stopped some labels from training, against 185 and 54 with the first version. Each had a list from before the history.
