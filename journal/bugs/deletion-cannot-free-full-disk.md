# On a nearly full disk, a large deletion takes effect but never removes its rows

- State: fixed
- Rank: 2
- Promises: P82, P87
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

With 1 MiB free, `samples delete --all` left the readings on the disk, and every ingest got 507.

The case was named `deletion_cannot_free_full_disk`.

## Cause

Each step of 4 MiB needed that much room in the write-ahead log.

## Fix

A step that does not fit is repeated at a quarter of its size. At 64 KiB it may use the reserve, as may the deletion's
first transaction.
