# Without ids, rows of files with different arrays can be paired wrongly

- State: open: Without an `id` column, a row with other sensors or tasks than an earlier file is matched on their common arrays, so recurring readings can be skipped, merged or stored twice.
- Rank: 2
- Promises: P36, P89, P98
- Scripts: none
- Found by: independent models that tested and reviewed format 4
- Tests: `tests/storage/test_ambiguous_rows.py`

## How it showed

With a constant position, 281 of 300 new rows with an added sensor were skipped as deleted
(`added_sensor_rows_skipped_as_deleted`). Two recordings with different sensors merged in 7 of 1,200 rows, through
rounded positions (`quantised_positions_merge_recordings`). If a node gains one array and loses another, rows with
repeated readings are stored again, deleted ones too.

## Cause

A row is compared only on the arrays that both batches had. On those, a new recording can equal a repeated file exactly.

## Fix

None. Matching on all common arrays merged whole recordings (journal/bug-constant-reading-merges-recordings.md), and
matching on none restores deleted rows. Weighing a whole file's matches would help the second case, but a node sees one
request at a time. `tests/storage/test_store_model.py` therefore gives equal readings only nested sets of arrays.
