# A wipe changes the class of a sample that was relabelled before its classes had names

- State: fixed
- Rank: 3
- Scripts: `class_order_changes_relabelled_class`
- Found by: an independent model that tested the fixes of the corrections file
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[relabelling-from-before-the-names]`

## How it showed

100 samples were relabelled to class 0 of `class_count = 3`. The classes were then named, and later sorted. After a wipe and an ingest, the samples had the first class of the sorted list.

## Cause

A record without `classes` was applied by index. The file had only the class lists of its last write, so a wiped store took the sorted list for the first.

## Fix

A store rewrites the file when it opens with a class list for a task that has none in the file. A record without `classes` has the order of the first list of its size.

## Cost

That start scans all histories once. If no store of the node ever had the first list of names, the indices refer to the list that it gets first, as for stored labels.
