# A deleted corrections file blocks each erasure until a restart

- State: fixed
- Rank: 3
- Found by: an independent model that tested the fixes of storage, as a lead
- Tests: `tests/storage/test_corrections.py::test_corrections_file_that_is_deleted_under_an_open_store_is_written_again`

## How it showed

A deletion waited 30 s, and failed with `unable to open database file`.

## Cause

The store created the file only if it had been missing at the opening.

## Fix

The next correction finds the file missing, and writes all records again.

## Cost

One `stat` for each step of a deletion. The labels of relabelled samples that the store lacks are lost with the file.
