# An export stores rows again that the node has under another source

- State: open
- Rank: 3
- Scripts: none
- Found by: a model that read the storage code
- Tests: expected to fail: `tests/storage/test_corrections.py::test_export_from_before_a_wipe_repeats_no_row_of_the_moved_file`

## How it showed

After a wipe, a node ingested a file of 20 rows without ids from a new path, and then the rows of its earlier export. It had 40 samples.

## Cause

An export's rows have ids, and a row with a new id is not compared with other samples.

## Why it is open

A refusal of such rows would also refuse exports that the manual accepts: those with exact laps or equal stops under several sources, whose parts arrive in separate requests.
`--columns id= --equal-rows skip` stores no row twice, and neither does ingesting the export first.
