# Rows without ids that an earlier release deleted return after a task is removed

- State: given up: A row that was deleted or relabelled before 0.4.0 can return if its first ingest after the upgrade has fewer arrays or reordered classes, so ingest such files once before changing the node.
- Rank: 2
- Promises: P89
- Scripts: none
- Found by: a compatibility test of format 4
- Tests: `tests/compatibility/test_earlier_corrections.py::test_first_ingest_without_a_removed_task_undoes_no_correction`

## How it showed

In the stores of 0.2.0 and 0.3.0, the first ingest after the upgrade stored the deleted rows again, if the node had lost
a task and the file had no ids.

## Cause

Those releases kept only a hash of the whole row, which a row without one of its arrays cannot reproduce. By the same
reasoning, a row is not recognised if it lacks a label that had arrived late, or if a class was inserted before its own.

## Fix

The store does not have the information. One ingest of the complete rows converts their tombstones to histories, after
which the configuration may change. Rows with ids are recognised after a removed task by their ids alone.
