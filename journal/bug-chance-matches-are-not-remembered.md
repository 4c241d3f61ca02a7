# A repeat of a short discrete file can store rows that its first ingest skipped

- State: open: Without an `id` column, a file of a discrete sensor that was partly taken for another can store further or duplicate rows when it is repeated or has grown, and a file that a release before 0.4.0 had partly merged is stored whole again.
- Rank: 3
- Promises: P91
- Scripts: none
- Found by: a random search on the fix for journal/bug-equal-rows-of-two-files.md
- Tests: `tests/storage/test_ambiguous_rows.py::test_repeat_of_short_files_that_matched_by_chance_adds_nothing`, `tests/storage/test_ambiguous_rows.py::test_growing_logs_of_a_fixed_route_store_no_row_twice`

## How it showed

In 42 of 1,500 histories of five short files and deletions, a repeat added rows or was refused. A tester also reported
the case of an earlier release, which has no test. Growing logs of a fixed route gave 921 samples for 900 rows, and
`--restore-deleted` restored only 7 of 20, probably since no file matches the copies
(`route_logs_leave_unrestorable_samples`).

## Cause

A file's rows can match a very short recording by chance. Once that recording has grown, they no longer do. The store
records only the rows that a file added.

## Fix

Partial. Rows before the last one that the same file added are never new, and such a file is not refused. That leaves 3
of the 1,500 histories, with one or two rows each. Undoing the comparison of whole files would lose most rows of a
discrete sensor again, which is worse.
