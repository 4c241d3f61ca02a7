# Without ids, a new file that could be a version of an earlier one loses its equal rows

- State: given up: Without an `id` column, a new file loses the rows that it shares with an earlier one if it could be a copy, part, continuation or edit of it, as a short file of a discrete sensor or a rolling log of exact laps can.
- Rank: 3
- Promises: P103
- Scripts: none
- Found by: the journal
- Tests: `tests/storage/test_repeated_ingest.py::test_equal_rows_of_two_files_keep_their_frequency`, `tests/storage/test_file_versions.py::test_rolling_log_of_exact_laps_adds_its_new_rows`

## How it showed

After a file with the readings 1, 1, 2, one with 1, 3, 4 stores two rows.

## Cause

The second file is also what remains of the first after an edit.

## Fix

None is possible. Two days can give files with the same bytes, and the node must store the second (P103) but skip a
repeat of the first (P91). The same holds for a grown, trimmed or edited file (P89).

Within a version, new rows are lost in the same way if they equal removed or edited samples next to them. At an edge of
a file that had only grown, they are stored unless they look like a changed copy of those (journal/bug-replaced-end-loses-rows.md).

Samples from before 0.4.0 or from an export do not say which file they came from. If a file has a row that equals such a
sample, and that sample was corrected or an earlier release removed any sample, all equal rows count as one, as in 0.3.0.
Otherwise a discrete file that an earlier release had partly merged with another is stored whole at its next ingest. The
store then also holds the few rows that it had added, which a new file would equal as well.
