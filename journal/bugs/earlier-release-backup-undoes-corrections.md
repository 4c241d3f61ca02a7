# A copy of the data directory from before 0.5.0 brings back deleted samples and replaced labels

- State: fixed
- Rank: 2
- Scripts: `earlier_release_backup_undoes_deletions`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_earlier_backups.py`

## How it showed

A node was upgraded, wiped, and given its file without ids again. Five samples were deleted and five relabelled. The copy from before the upgrade then had all 100 samples and no new label.

## Cause

The copy's ids are digests, and the records had a source's keys. The match by unique readings required a source on both sides.

## Fix

A digest counts as no id too, on either side, and the labels must still agree. Readings that 0.1.0 rounded are compared in float32. The script passes with copies of 0.1.0, 0.2.0 and 0.4.0.

## Cost

A history grows by a byte. If a store lacks the key of a record of 0.1.0's samples, each step of the import reads all histories.
