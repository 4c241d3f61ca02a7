# After a class is added, a relabelling withdraws every row of its table

- State: fixed
- Rank: 1
- Scripts: `unchanged_labels_count_as_withdrawn`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_unchanged_labels.py`

## How it showed

After `tram` was added, a table of all 1,000 samples gave 5 of them that class. All 1,000 counted as withdrawn, so the log retrained, the node fell from 59.5 to 46.7, and every holder lost its restore points.

## Cause

Stored labels keep their size when a class is added or removed, and a relabelling compared their bytes.

## Fix

A label of a named class is compared in the new size, and stays as it is if it is equal. The same run changes 5 samples, and keeps all restore points.
An equal index without a name is stored in the new size, since only that trains, but is no withdrawal. Neither is an equal label of a record after a restore.

## Cost

None.
