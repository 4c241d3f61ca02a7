# Without ids, deleted rows of a discrete sensor return in a file that is unlike their own

- State: given up: Without an `id` column, deleted rows with few distinct values are stored again if they come in a much changed file, such as a random subset, a shuffled mix with new rows, or a rolling log whose overlap has few changes.
- Rank: 3
- Promises: P89
- Scripts: none
- Found by: a check of the fix for journal/bug-equal-rows-of-two-files.md
- Tests: `tests/storage/test_ambiguous_rows.py::test_random_subset_of_a_deleted_discrete_file_stays_deleted`

## How it showed

A random quarter of a deleted file with four states was stored. Release 0.3.0 skipped it.

## Cause

Such a subset has the same distribution as a new recording, which must be stored (P103).

## Fix

None is possible without ids. Skipping it, as 0.3.0 did, loses most rows of every later file. Skipping only the rows that
equal deleted samples made each version of a growing log a new recording.
