# CSV rows are shifted, dropped, or made from summaries

- State: fixed
- Rank: 1
- Promises: P93, P96
- Scripts: `csv_short_row_shifts_cells`, `csv_summary_rows_become_samples`, `csv_rows_dropped_without_note`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_file_content.py::test_ambiguous_table_is_refused`, `tests/runtime/test_file_content.py::test_only_the_measurements_are_read`

## How it showed

A short row's cells were stored under other columns, subtotals became samples, ditto marks swallowed rows, and a second
header swapped coordinates. All exited with 0.

## Cause

The length check ended at the last column that is read. A summary had to be one of seven words in the first cell. The
check for stray quotes saw trimmed cells. Every row that starts with `# ` was dropped unseen.

## Fix

A row may omit only trailing text that most rows omit. A summary is recognised by the row's first text, with the labels
of spreadsheets' subtotals. Quotes are checked before trimming. A commented header must equal the first, `# 1` in an
ignored column is refused, and other commented rows are listed in the note.

## Cost

Some files that were read correctly are now refused as ambiguous, such as one whose first column has the text `max`
twice. A summary row without any label cannot be recognised.

## Attempts that failed

Refusing every row with fewer cells than headings also refused files whose last column is a rare note.
