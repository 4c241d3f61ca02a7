# Deletions beside a writer that keeps the disk full use up the reserve

- State: fixed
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

## Fix

The log keeps its space. An erasure restarts the log with one small transaction, checks that the log's salt has changed, and zeroes all
that follows the committed frames. Zeroing before the restart would lose commits whenever a reader prevents that restart.
The log is truncated only when another file needs its space. A command on a stopped node still releases the log when it exits.
