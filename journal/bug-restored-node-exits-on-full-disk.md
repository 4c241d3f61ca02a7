# A restored node exits on a full disk if samples were deleted after its backup

- State: fixed for corrections that fit the reserve
- Rank: 3
- Scripts: `restored_node_exits_on_full_disk`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_backup.py::test_backup_fills_a_mount_point_and_reads_a_full_disk`, whose case `restore_many_corrections_on_a_full_disk` is expected to fail

## How it showed

The start exited with 2.

## Cause

A start must first repeat the missing corrections, and a backup had no `node.reserve`.

## Fix

A backup includes a reserve of 512 KiB.

## Cost

Each backup is 512 KiB larger. A node whose missing corrections need more space still does not start, since it would train on the deleted samples.
