# An added class takes a removed one's labels if an earlier list had that size

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Scripts: `earlier_list_size_renames_removed_class`
- Found by: an independent model that tested the storage fixes
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[earlier-list-size-renames-class]`

## How it showed

After `[car, bus]`, `[car, bus, van]` and `[bus, tram]`, all 92 cars were labelled `tram`.

## Cause

A new name renamed any class that had left an earlier list of the same size. The check for ambiguous edits compares only the last list, so it saw no renaming.

## Fix

Only the last list counts, as in that check. A manifest that already has the wrong key keeps it.

## Cost

None.
