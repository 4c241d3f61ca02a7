# An empty CSV row shifts a rolling log

- State: fixed
- Rank: 3
- Scripts: `empty_csv_row_shifts_rolling_log`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_sources.py::test_rolling_log_whose_index_counts_too_many_rows_is_refused`

## How it showed

A log had 10 rows of only empty cells. With `--first-row-index 95`, its 5 overlapping rows were stored again, one of them a deleted one.

## Cause

The node counts no empty row, and the user did. An index at or beyond the end of the source overlaps no known row, so nothing checked it.

## Fix

`RowLookup.check_first_index` refuses such a file if it starts with a copy of the source's earlier rows. That covers any miscount.

## Cost

The user must pass the other index. The check needs a first reading that the node has only once, and does not see an overlap of one row right after the source's end.

## Attempts that failed

Not chosen: counting empty rows. It would change the keys of stored files, and a file with blank rows would differ from a clean one.
