# A filtered log that grows brings its deleted rows back

- State: open: Without an `id` column, a deleted log with few distinct rows can be stored again if it is filtered and then grows.
- Rank: 3
- Promises: P89, P91
- Scripts: `filtered_log_grows_and_restores_deleted`
- Found by: an independent model that tested the fixes of the file readers
- Tests: `tests/storage/test_file_versions.py::test_filtered_log_that_grows_restores_no_deleted_row`

## How it showed

A deleted log of 30 distinct positions lost 5% of its rows, and then grew by 40. On one of four seeds, all 522 were
stored. 0.3.0 does not do that.

## Cause

By the code, a selection is recognised only if it is the whole file, and the unchanged runs are too short to be aligned.

## Fix

None yet.

## Cost

None.

## Attempts that failed

None was made. Most changes to this matching caused another failure, and no time remained to test one.
