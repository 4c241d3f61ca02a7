# During an erasure, an export takes a running node for a stopped one

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: none
- Found by: an independent model that tested request histories
- Tests: `tests/runtime/test_erasure.py::test_export_waits_for_a_running_node_whose_log_is_empty`

## How it showed

Under a stream of relabellings, 3 of 33 exports failed without waiting for the refit
(`export_takes_running_node_for_stopped`).

## Cause

An empty write-ahead log stood for a stopped node, but every erasure empties it.

## Fix

The export looks for the log's index, which exists as long as a node runs.

## Cost

If a reader has left that index on a stopped node, the export waits for its timeout before the same error.
