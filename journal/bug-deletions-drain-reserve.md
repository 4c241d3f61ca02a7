# Deletions beside a writer that keeps the disk full use up the reserve

- State: given up: While another program takes all free disk space, 160 or more deletions can use up `node.reserve`; deletions then get 507, and an outdated node answers 503 after a restart until space is freed.
- Rank: 3
- Promises: P38, P39, P87
- Scripts: `deletions_drain_reserve`
- Found by: an independent model that tested disk faults
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

Beside a writer that retried every 3 ms, about 160 deletions of one sample emptied a reserve of 1,536 KiB.

## Cause

An erasure truncates the write-ahead log, and the reserve then allocates that space again. What the other program takes
in between never returns.

## Attempts that failed

Refusing deletions once the reserve lacks 256 KiB let the node restart, but gave 507 within the first 26 deletions.
Overwriting the log in place of truncating it was not tried: SQLite does not support that, and a mistake would lose commits.
