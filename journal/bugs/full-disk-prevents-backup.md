# A stopped node on a full disk cannot be backed up, listed or exported

- State: fixed
- Rank: 3
- Scripts: `full_disk_prevents_backup_and_export`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_backup.py::test_backup_fills_a_mount_point_and_reads_a_full_disk`

## How it showed

All four commands failed with "disk I/O error", although their output was on another disk.

## Cause

A reader with write access had to create the 32 KiB index of the log.

## Fix

Whenever SQLite cannot create the index, the reader [works without locks, and detects a
writer](unlocked-backup-is-corrupt.md).

## Cost

None.
