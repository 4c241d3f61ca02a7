# A database that lost acknowledged writes is used without an error (K2)

- State: fixed
- Rank: 2
- Promises: P36, P40
- Scripts: `unsynced_watermark_hides_lost_samples`, `readers_ignore_lost_log`
- Found by: the journal, and an independent model that followed up its leads
- Tests: `tests/storage/test_disk_faults.py::test_watermark_is_synced_before_a_write_returns`, `tests/storage/test_disk_faults.py::test_reader_refuses_a_database_that_lost_its_log`, `tests/storage/test_disk_faults.py::test_reader_refuses_the_directory_of_another_node`

## How it showed

After a power cut that damaged the log, a node started without 100 acknowledged samples. Four read-only commands used a
database whose log was lost.

## Cause

`node.watermark` was never synced, and only the writer compared it, or the owner.

## Fix

It is synced before a write returns, and `open_reader` checks it and the owner. A failed write of the watermark is
logged, since the transaction is already durable.

## Cost

A second sync for each transaction.
