# An I/O error is reported as a full disk

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested clients and connectors, as a lead from a recorded run
- Tests: `tests/storage/test_error_types.py::test_failed_growth_of_the_index_means_a_full_disk_unless_writes_get_eio`

## How it showed

With EIO injected into `pwrite64`, requests got 507 with "disk I/O error". A node treats that type as temporary, and postpones the copy of a correction.

## Cause

SQLite gives `SQLITE_IOERR_SHMSIZE` for any failure to grow the index of its write-ahead log, and Python does not expose the `errno`. That code always counted as a full disk.

## Fix

After that code, the node writes one byte to an unnamed file beside the database. If that gets EIO, the error is a plain `StorageError`. With `strace` injecting EIO, a real connection's error changed its type accordingly.

## Cost

One write after such a failure. An I/O error that has ended by then still counts as a full disk.
