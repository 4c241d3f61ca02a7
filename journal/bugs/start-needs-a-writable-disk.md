# A node exits at its start if the disk refuses every write

- State: fixed
- Rank: 3
- Promises: P17, P39
- Scripts: none
- Found by: a start with a file size limit of 0
- Tests: `tests/storage/test_full_disk.py::test_store_opens_while_every_write_fails`, `tests/storage/test_read_only_disk.py`

## How it showed

Opening the store failed with `disk I/O error` or `Read-only file system`.

## Cause

SQLite writes the index of its write-ahead log when the first connection opens. The external record was opened for writing too.

## Fix

If opening fails, the store uses a read-only connection that keeps the index in memory and takes no locks. The lock on the
data directory already excludes other writers, so `export` and `samples list` still work. Each write first closes that
connection and tries the normal one, so every commit takes the same durable path as before. The node serves its stored
model as on a full disk, and commits again once the disk recovers.

## Cost

A node whose data directory has the wrong permissions now runs and logs failed commits, where it exited. A start that must
migrate the database or convert its labels still exits, since its samples cannot be used before that write.
