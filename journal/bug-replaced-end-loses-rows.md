# New rows that replace the end of a log are taken for the removed ones

- State: open: Without an `id` column, if a log's last rows are cut off and new ones appended, the new rows that equal removed ones are not stored.
- Rank: 3
- Promises: P36, P103
- Scripts: `truncated_log_drops_new_rows`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_file_versions.py::test_rows_that_replace_the_end_of_a_log_are_new`

## How it showed

Of 100 rows that replaced the last 100, a mostly idle sensor stored 27, and one with 8 states 6. Release 0.3.0 loses them too.

## Cause

The rows after the last aligned one are paired with the samples after it in any order, as those of a thinned, sorted or
edited end must be.

## Attempts that failed

Pairing them only if the two had a long common subsequence fixed this case. It also restored the deleted rows of a log
whose first or last quarter was thinned (`thinned_log_edge_restores_deleted_rows`), which is worse, so it was undone
(`test_deleted_log_with_a_thinned_edge_stays_deleted`).
