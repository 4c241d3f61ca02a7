# A successful ingest leaves a node that can neither commit nor delete

- State: fixed
- Rank: 1
- Promises: P38, P82
- Scripts: `stopped_ingest_fills_disk_with_log`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

A file of 75% of the free space fitted the write-ahead log but not the database as well. The log could never be emptied.

## Cause

A transaction committed without room for its checkpoint.

## Fix

Every transaction allocates the database file's growth before it commits, and is refused otherwise. After a refusal the
log's space is reused or freed.

## Cost

A stopped node stores a file that fits the disk only once in several transactions, as a running node does, after a
failed attempt with one.

## Attempts and alternatives

At first such a file was refused. With the histories of format 4, that refused 400,000 rows on a disk of 256 MiB, which
release 0.3.0 accepted.
