# The upgrade step for a growing log loses its new rows

- State: fixed
- Rank: 2
- Scripts: `growing_log_step_loses_rows`
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_files.py::test_growing_log_keeps_all_rows_but_the_deleted_ones`, `tests/runtime/test_files_without_ids.py::test_growing_log_that_had_no_source_keeps_its_new_rows_under_skip`, `tests/compatibility/test_random_upgrades.py`

## How it showed

`ingest --equal-rows=skip` skipped the 100 depot rows that a bus had logged since the last ingest, and the next plain `ingest` was refused again.

## Cause

The earlier release's samples stayed outside the file's source, so each further row with their readings counted as a copy.

## Fix

`--equal-rows=resume` moves each paired sample without a source into the file's. The log then behaves as if this release had stored it. `skip` with `--growing` means the same.
`store` now adds the rows that `skip` took for surplus copies, which recovers a log that took the earlier step.

## Cost

A further value of the option. If two logs of a node share readings and labels, a new row of one can pair with a sample of the other; docs/reference/data.md has the steps for that.

## Attempts that failed

Not built: storing each surplus row under `skip`. A joined file that holds a recording twice has the same rows as a log of exact laps, so it would double rows and restore deleted ones.
