# A backup with read-only access exits with 0, and is corrupt

- State: fixed
- Rank: 1
- Scripts: `backup_without_write_access_is_corrupt`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_backup.py::test_backup_without_locks_starts_again_after_another_writer`, `tests/runtime/test_backup.py::test_read_without_locks_fails_after_another_writer`, `tests/runtime/test_backup.py::test_backup_of_a_damaged_sample_fails`

## How it showed

The node started and stored samples during the copy. A node that was restored from it exited with "database disk image
is malformed".

## Cause

A reader that could not create `node.sqlite-shm` took no lock, and assumed that no writer would come. The backup
verified only the table `records`.

## Fix

After each read without locks, `WriteDetector` compares the database's files and the watermark with their state at the
opening, and raises on a change. `backup` then starts again, and the node's index gives it locks. It also verifies all
pages and samples of the copy. A shared lock on the directory was not used, since a slow backup would prevent a start.

## Cost

A backup reads its copy again. The other readers fail with "try again" if a node starts under them.
