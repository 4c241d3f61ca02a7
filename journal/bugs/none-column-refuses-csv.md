# A valid CSV file with a column of `None` is refused

- State: closed as a limit: a short row does not show which cell it lacks, so every ragged row is refused.
- Rank: 3
- Promises: P93
- Scripts: `none_column_refuses_csv`
- Found by: an independent model that tested the fixes of the file readers
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_omitted_notes_are_refused_and_empty_ones_are_read`

## How it showed

The error was "more cells than most rows". 0.3.0 stores that file.

## Cause

The row looks like one that [an extra delimiter has shifted](csv-rows-misread.md).

## Fix

None. It is a regression of that fix, which stays: a refusal loses nothing, whereas the shifted row was stored.

## Cost

None.

## Attempts that failed

Taking `none` as a missing number stored a shifted row before a column of such names.
