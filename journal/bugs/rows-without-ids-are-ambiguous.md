# Without ids, rows of files with different arrays can be paired wrongly

- State: fixed
- Rank: 2
- Promises: P36, P89, P98
- Scripts: none
- Found by: independent models that tested and reviewed format 4
- Tests: `tests/storage/test_sources.py`, `tests/storage/test_store_model.py::test_store_equals_its_model`

## How it showed

With a constant position, 281 of 300 new rows with an added sensor were skipped as deleted
(`added_sensor_rows_skipped_as_deleted`). Two recordings with different sensors merged in 7 of 1,200 rows, through
rounded positions (`quantised_positions_merge_recordings`). If a node gained one array and lost another, rows with
repeated readings were stored again, deleted ones too.

## Cause

Each row was compared by itself, on the arrays that both batches had. On those, a row of a new recording can equal one
of a repeated file.

## Fix

The whole file is compared before any part is stored (`storage/file_matching.py`, and
journal/bugs/equal-rows-of-two-files.md). A row with further arrays joins a sample only if its file is a version of that
sample's file, or if most of its file is known. The stateful test no longer excludes equal readings under changed arrays,
and passed on 400 seeds.

## Cost

If the common arrays are nearly constant, they prove nothing. A file with an added sensor is then the earlier one only if
it has the same length. Otherwise it is stored as new, or refused if that could undo a correction. A new recording of the
same length, with the same values in all common arrays, is the same input as a repeated file (P98), and counts as that.

## Attempts and alternatives

Matching single rows on all common arrays merged whole recordings (journal/bugs/constant-reading-merges-recordings.md),
and matching on none restores deleted rows.
