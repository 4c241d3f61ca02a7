# An added class takes a removed one's labels if an earlier list had that size

- State: fixed
- Rank: 1
- Scripts: `earlier_list_size_renames_removed_class`
- Found by: an independent model that tested the storage fixes
- Tests: `tests/storage/test_removed_classes.py::test_added_class_takes_no_labels_of_a_removed_one_if_an_earlier_list_had_its_size`

## How it showed

After `[car, bus]`, `[car, bus, van]` and `[bus, tram]`, all 92 cars were labelled `tram`.

## Cause

A new name renamed any class that had left an earlier list of the same size. The check for ambiguous edits compares only the last list, so it saw no renaming.

## Fix

Only the last list counts, as in that check. A manifest that already has the wrong key keeps it.

## Cost

None.
