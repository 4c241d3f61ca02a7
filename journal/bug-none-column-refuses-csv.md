# A valid CSV file with a column of `None` is refused

- State: given up: A CSV file is refused if most rows omit a last note, and one that has it also has a number in an ignored column of `None`.
- Rank: 3
- Promises: P93
- Scripts: `none_column_refuses_csv`
- Found by: an independent model that tested the fixes of the file readers
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_row_with_a_note_may_have_a_number_where_the_others_have_none`

## How it showed

The error was "more cells than most rows". 0.3.0 stores that file.

## Cause

The row looks like one that [an extra delimiter has shifted](bug-csv-rows-misread.md).

## Fix

None. It is a regression of that fix, which stays: a refusal loses nothing, whereas the shifted row was stored.

## Cost

None.

## Attempts that failed

Taking `none` as a missing number stored a shifted row before a column of such names.
