# Equal rows without ids in different files are stored once (K21)

- State: given up: Without an `id` column, equal rows of two files are one sample, which changes label frequencies if readings are discrete.
- Rank: 3
- Promises: P103
- Scripts: `equal_rows_of_two_files_are_merged`
- Found by: the journal
- Tests: `tests/storage/test_repeated_ingest.py::test_equal_rows_of_two_files_keep_their_frequency`

## How it showed

Ten daily files of a sensor with four states stored 120 of 820 rows, which inverted an answer.

## Cause

A derived id is the row's digest and its number among the equal rows of its file.

## Fix

None is possible within the other promises. Two days can give files with the same bytes, and the node must store the
second (P103) but skip a repeat of the first (P91). P97 states the merge.

## Attempts and alternatives

Adding the file's name or the preceding rows to the digest would separate most days. It would also duplicate a renamed,
trimmed or edited file, and bring back its deleted rows (P89). Neither was built.
