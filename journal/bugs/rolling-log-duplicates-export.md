# After a wipe, a rolling log duplicates the rows of the node's own export

- State: fixed; no release had it
- Rank: 2
- Scripts: `rolling_log_duplicates_export_after_wipe`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/storage/test_corrections.py::test_rolling_log_continues_its_declared_source_in_an_export_after_a_wipe`, `tests/storage/test_corrections.py::test_running_node_gives_the_recordings_of_a_path_other_ids_over_a_wipe`

## How it showed

A wiped node got its export of 200 rows, and then rows 100 to 299 with `--source`, `--equal-rows store` and `--first-row-index`. It had 400 samples.

## Cause

A source's id [depended on its first readings](exports-of-two-nodes-collide.md), and a rolling log starts with other rows each time.

## Fix

Only a path's id depends on them. A name from `--source` denotes one recording.

## Cost

Two recordings that get the same `--source` before and after a wipe share their ids. A rolling log without `--source` that overlaps the export is refused until it is ingested once with `--equal-rows skip`.
