# `backup` fails if its output is an empty mount point

- State: fixed
- Rank: 3
- Scripts: `backup_fails_for_empty_output_directory`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_backup.py::test_backup_fills_a_mount_point_and_reads_a_full_disk`, `tests/runtime/test_backup.py::test_backup_deletes_the_copies_of_killed_commands_only`

## How it showed

It wrote the whole copy to the parent's file system, and then failed with EBUSY.

## Cause

The copy was built beside the output, and renamed over it.

## Fix

The copy for a directory that no rename can replace is built inside it. Any other appears only complete. The watermark moves first and the database last, so no node
starts from a part. `lost+found` counts as empty. A backup locks its hidden directory, and deletes the unlocked ones of
killed commands.

## Cost

A mount point gets its files one by one, and keeps its own mode. The test for a mount point renames an empty output directory and renames it back.
