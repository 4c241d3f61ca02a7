# A backup that is copied over a killed node's directory is refused as corrupt

- State: fixed
- Rank: 3
- Promises: P150
- Scripts: none
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_disk_faults.py::test_backup_can_be_copied_over_a_killed_node`

## How it showed

After `cp -a backup/. data/`, the node exited with `node.sqlite is corrupt`.

The case was named `restore_applies_stale_log`.

## Cause

A clean stop deleted the write-ahead log, so the copy left the killed node's log in place, and SQLite applied it.

## Fix

A clean stop leaves an empty log. The manual says to replace the directory, which a backup from an earlier release
needs.
