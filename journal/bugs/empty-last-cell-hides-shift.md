# A CSV row with a surplus cell is stored shifted if its last cell is empty

- State: fixed
- Rank: 3
- Promises: P93, P96
- Scripts: `none_column_refuses_csv`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_surplus_cell_before_an_empty_one_shifts_no_value`

## Resolution

Every row must have as many cells as the header ([sample files](../sample-files.md#ragged-rows-and-matlab-shapes)).

## How it showed

Row names were stored as the first reading, and a row without a label got its last reading as one.

## Cause

An empty cell beyond the headings counts as a stray delimiter, which valid files have too.

## Attempts that failed

None was made for an empty cell. For an omitted one, refusing any number in a column of texts also refused valid files.
