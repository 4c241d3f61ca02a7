# The upgrade step for a growing log loses its new rows

- State: fixed
- Rank: 2
- Scripts: `growing_log_step_loses_rows`
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_files.py::test_growing_log_keeps_all_rows_but_the_deleted_ones`, `tests/storage/test_earlier_files.py::test_skipping_loses_no_new_row_of_a_growing_log`, `tests/compatibility/test_random_upgrades.py`

## How it showed

`ingest --equal-rows=skip` skipped the 100 depot rows that a bus had logged since the last ingest, and the next plain `ingest` was refused again.

## Cause

The earlier release's samples stayed outside the file's source, so each further row with their readings counted as a copy.

## Fix

The step is now `--skip-rows=N --equal-rows=store`. Under `skip`, a row refuses the file if the earlier samples with its readings are already other rows of the same source.
The second attempt for an overwritten path applies that rule to the source that it would replace, since it would otherwise skip the same rows.

## Cost

A file that joins two copies of an earlier file is refused too, until the original is ingested. A running node notices the surplus row only while it stores the file, so it may keep the requests before that one. The remedy continues from those.

## Attempts that failed

Not built: storing each surplus row under `skip`. A joined file that holds a recording twice has the same rows as a log of exact laps, so it would double rows and restore deleted ones.
