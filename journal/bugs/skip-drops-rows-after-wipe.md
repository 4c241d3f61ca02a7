# After a wipe, `--equal-rows skip` drops undeleted rows of a long file

- State: fixed
- Rank: 2
- Scripts: `skip_drops_rows_of_moved_file_after_wipe`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/storage/test_corrections.py::test_moved_file_in_parts_keeps_a_row_with_the_readings_of_a_later_deleted_one`

## How it showed

The last 100 of 20,100 rows had the readings of the first 100, and were deleted. After a wipe, a running node stored 19,900 rows of the moved file, and a stopped one 20,000.

## Cause

A row counted as an edited copy of an imported history if no other row of its batch had its readings. A running node gets a long file in several batches.

## Fix

That holds only for a history whose readings did not recur in its store.

## Cost

A filtered file stores a deleted row whose readings recurred, if its label and its index have both changed.
