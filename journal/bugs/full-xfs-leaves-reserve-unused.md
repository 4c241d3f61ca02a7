# On a full XFS volume, a start never uses its reserve

- State: fixed
- Rank: 2
- Scripts: `full_xfs_volume_leaves_reserve_unused`
- Found by: an independent model that tested the node with outside software
- Tests: `tests/storage/test_file_systems.py::test_full_volume_allows_a_deletion_and_the_commit_of_a_start`

## How it showed

The node stayed read-only, and answered 503 to predictions and deletions.

## Cause

A full XFS refuses to create `node.sqlite-shm`. SQLite reports that as `SQLITE_CANTOPEN`, which is no sign of a full
disk.

## Fix

The store creates the log and its index itself, so it sees ENOSPC and releases reserved space. The test needs root and
`mkfs.xfs`.

## Cost

None.
