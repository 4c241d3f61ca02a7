# A file that joins two growing logs can store rows of the second again

- State: open: Without an `id` column, a file that joins several growing logs with held or discrete readings can store rows of the last one again, deleted ones included; ingest each log as its own file.
- Rank: 2
- Promises: P89, P91
- Scripts: `joined_gps_logs_restore_deleted`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_replaced_rows.py::test_file_that_joins_two_logs_of_held_readings_restores_no_row`, `tests/storage/test_replaced_rows.py::test_file_that_joins_two_growing_logs_adds_only_their_new_rows`

## How it showed

One of five growths by 40 rows stored 50, 10 of them deleted. Release 0.3.0 skipped them.

## Cause

Read, but not confirmed: the second log's parts are scattered in the recording, and too short to be aligned. They then lie
at the file's edge, where rows without adjacent samples count as new.

## Attempts that failed

None was made. It was found too late to test a change of the matching.
