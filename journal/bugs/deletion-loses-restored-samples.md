# A deletion in progress removes samples that were restored and acknowledged meanwhile

- State: fixed
- Rank: 1
- Promises: P36, P80
- Scripts: `failed_deletion_loses_restored_samples`, `restore_during_deletion_loses_samples`
- Found by: independent models that tested storage and request histories
- Tests: `tests/storage/test_repeated_ingest.py::test_samples_that_are_restored_during_their_deletion_stay`, `tests/storage/test_store_model.py::test_store_equals_its_model`

## How it showed

After a deletion failed midway, `ingest --restore-deleted` reported 25,904 rows as already stored, and the next start
deleted them. Without a fault, a concurrent restore lost 7,808.

## Cause

Rows in `pending_deletions` still counted as stored, in reads and in the duplicate check.

## Fix

A deletion's first transaction takes all its samples out of the totals and out of every read. A write that meets such a
row removes it first, and then treats it as deleted.

## Cost

Each read of samples also looks in `pending_deletions`.
