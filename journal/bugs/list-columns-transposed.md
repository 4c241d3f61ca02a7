# Numbered columns of lists are stored transposed if the reading is square

- State: fixed
- Rank: 3
- Promises: P94
- Scripts: none
- Found by: an independent model that tested ingest and the file readers
- Tests: `tests/runtime/test_file_content.py::test_numbered_lists_that_may_be_points_or_coordinates_are_refused`

## How it showed

Three lists of x, y and z became (x0, x1, x2), and so on (`list_columns_are_transposed`).

## Cause

Columns are joined along the last axis, which suits coordinates but not numbered points.

## Fix

Such a file is ambiguous, and is refused with the remedy.

## Cost

None.
