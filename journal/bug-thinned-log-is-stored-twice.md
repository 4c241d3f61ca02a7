# A log whose thinned copy was ingested first stores those rows again

- State: open: Without an `id` column, a log with recurring rows is stored whole after a thinned copy of it, so the rows of that copy are stored twice.
- Rank: 3
- Promises: P89, P91
- Scripts: none
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_file_versions.py::test_log_adds_only_the_rows_that_its_thinned_copy_lacked`, `tests/storage/test_file_versions.py::test_log_whose_thinned_copy_was_deleted_is_refused`

## How it showed

After every second of 400 rows, the whole log stored 400, also if the first 200 had been deleted.

## Cause

A file was tested for being a selection of a recording, but not the reverse.

## Fix

Only for corrections: if chance does not explain the selection and it has deleted or relabelled samples, the log is refused.
Otherwise journal/bug-subset-of-discrete-file-returns.md applies.

## Attempts that failed

Pairing the selection stored the right 200 rows, but left the log's samples in two recordings with gaps. After a deletion,
a trimmed copy of the log matched neither, and restored its rows.
