# With `identity_file` inside `data_directory`, a restore undoes later deletions

- State: fixed
- Rank: 2
- Scripts: `backup_includes_identity_files`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_backup.py::test_backup_refuses_an_identity_inside_the_data_directory`

## How it showed

A deleted sample returned, and the backup had the secret key and the state file.

## Cause

The restore replaced the files beside the identity, which must outlast it.

## Fix

`backup` refuses that layout, and names the remedy. Leaving the files out would not help, since a restore replaces the whole directory.

## Cost

Such a node needs its files moved before its next backup. The script's own `backup` now fails, so it gives no verdict.
