# CSV rows are shifted, dropped, or made from summaries

- State: fixed
- Rank: 1
- Promises: P93, P96
- Scripts: `csv_short_row_shifts_cells`, `csv_summary_rows_become_samples`, `csv_rows_dropped_without_note`, `ignored_text_column_refuses_file`, `subtotals_above_groups_become_samples`, `extra_cell_before_empty_column_shifts_row`, `long_csv_row_with_unique_text`, `long_csv_row_with_two_texts`, `number_in_text_column_refuses_csv`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_file_content.py::test_ambiguous_table_is_refused`, `tests/runtime/test_file_content.py::test_only_the_measurements_are_read`, `tests/runtime/test_file_content.py::test_row_with_an_extra_cell_before_an_empty_column_is_refused`

## How it showed

A short row's cells were stored under other columns, subtotals became samples, ditto marks swallowed rows, and a second
header swapped coordinates. All exited with 0.

## Cause

The length check ended at the last column that is read. A summary had to be one of seven words in the first cell. The
check for stray quotes saw trimmed cells. Every row that starts with `# ` was dropped unseen.

## Fix

A row may omit only trailing text that most rows omit. A row is a summary if a cell names a statistic, and its readings are that
statistic of the rows above or below. Quotes are checked before trimming. A commented header must equal the first, `# 1` in an ignored column is
refused, and other commented rows are listed in the note.

## Cost

A row that omits a note which most rows have is refused. A summary row without any label cannot be recognised.

## Attempts that failed

- Refusing every row with fewer cells than headings also refused files whose last column is a rare note.
- Recognising summaries by their label alone refused a column of `iPhone 15 Pro Max`, as a second independent model showed.

A row with an extra cell before an empty last column was still stored shifted. That is now refused, as is a longer row
whose last cell fits only the column before it (`test_long_row_whose_last_cell_fits_the_column_before_is_refused`). If both
columns hold numbers, a last delimiter counts as a stray one. A number in any of the last columns of texts shows the shift
too, unless those texts only mark missing numbers, or a later cell has a usual value of its own column.
