# Three valid CSV files are refused

- State: fixed
- Rank: 3
- Promises: P93, P94
- Scripts: `valid_csv_files_are_refused`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_label_types.py::test_cells_and_headings_that_resemble_other_names`

## How it showed

`radar_2` was taken for the sensor `radar2`, samples with cells such as `lane_1` for headers, and a line that ended
inside a character for another encoding.

## Cause

Names matched across punctuation, a row needed only two such cells to replace the header, and `--growing` decoded the
partial line.

## Fix

An exact name wins, a row of the header's length that holds numbers is a sample, and the partial line is dropped first.

## Cost

None.

## Attempts that failed

None.
