# After a task is removed, a node refuses its own files

- State: fixed
- Rank: 2
- Promises: P84, P138
- Scripts: `removed_task_breaks_own_files`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_file_content.py::test_archive_may_hold_a_task_that_the_node_no_longer_has`

## How it showed

The node exited at every start because of its `validation_file`, and `ingest` refused its export.

## Cause

An `.npz` file could hold only the node's arrays.

## Fix

Arrays of the fleet's other sensors and tasks are ignored with a note, as columns are. Other names are still refused,
since they are probably misspelt.

## Cost

None.

## Attempts that failed

None.
