# A store whose class list precedes the manifest's history gives a removed class's labels to an added one

- State: fixed
- Rank: 2
- Scripts: `list_before_history_takes_other_class`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_restored_classes.py::test_labels_follow_the_history_from_a_list_that_it_lacks`

## How it showed

A node missed a reordering that 0.5.0 published, and then the addition of `tram` and the removal of `bus`. All 92 buses became trams.

## Cause

The history starts with the last list of 0.5.0. A store with another list ignored all of it, and took every missed change for one edit.

## Fix

A list that the history lacks counts as an edit of the published one with the most of its names, and the history applies from there. A revert takes the same steps back.
If no list shares more names than the other end of the change, the store infers one edit as before.

## Cost

None. Several changes that only 0.5.0 has published still count as one.
