# Restored models report the time of the backup

- State: fixed
- Rank: 3
- Scripts: `restore_changes_times_of_saved_models`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_backup.py::test_backup_keeps_the_times_of_saved_models`

## How it showed

After a restore, every `unix_time` of `GET /v1/models` was that of the backup.

## Cause

A model's time is its file's, which the copy did not keep.

## Fix

The backup keeps the times of the files.

## Cost

None. A restore by copying must keep them too, as `cp -a` does.
