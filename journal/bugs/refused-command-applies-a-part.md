# A refused relabelling or ingest has applied its first requests

- State: fixed
- Rank: 2
- Promises: P80, P90, P91
- Scripts: `large_relabelling_is_not_atomic`, `repeated_id_stores_part_of_ingest`, `client_does_not_split_ids`
- Found by: an independent model that tested storage, and one that tested the other testers' leads
- Tests: `tests/runtime/test_selections.py::test_more_samples_than_one_request_takes`, `tests/runtime/test_selections.py::test_long_id_list_is_split_and_checked_first`, `tests/runtime/test_file_content.py::test_id_of_two_different_rows_is_found_before_any_is_stored`

## How it showed

An unknown id in row 25,000 left 20,000 labels replaced. A repeated id left 20,100 samples stored. A selection of 30,000
ids got 413.

## Cause

The node validates one request at a time, and the client did not split selections.

## Fix

The client sends all parts of a large relabelling with `dry_run` first, and looks up all ids of a split deletion first.
`ingest` stores the rows with repeated ids in an empty in-memory store first, so the store's own rule decides. Each
request is atomic; a kill between two leaves a part, which repeating the command completes.

## Cost

A relabelling of over 256 KiB is sent twice.

## Attempts that failed

None.
