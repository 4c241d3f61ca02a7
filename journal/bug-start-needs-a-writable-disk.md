# A node exits at its start if the disk refuses every write

- State: open: If its disk refuses every write, as a read-only one does, a starting node exits with the error instead of serving its stored model.
- Rank: 3
- Promises: P17, P39
- Scripts: none
- Found by: a start with a file size limit of 0
- Tests: `tests/storage/test_full_disk.py::test_store_opens_while_every_write_fails`

## How it showed

Opening the store failed with `disk I/O error`. A disk that is only full does not cause this
(journal/bug-reserve-runs-out.md).

## Cause

SQLite writes the index of its write-ahead log when the first connection opens.

## Fix

None was built. SQLite can keep that index in memory, but only under an exclusive lock, which would shut out `export`,
`evaluate` and `samples list`. The store also reads the index file to take back a failed commit. So the node would
have to open the database again once the disk recovers.
