# A command during a restart of the trainer ends the node

- State: fixed
- Rank: 1
- Scripts: `command_during_trainer_restart_stops_node`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_supervisor.py::test_command_during_a_restart_of_the_trainer_goes_through_the_node`, `tests/runtime/test_reload.py::test_directory_stays_locked`

## How it showed

`ingest` or `samples delete` in the seconds after a kill of the trainer made the whole node exit with 2.

## Cause

Only `DiskStore` locked the data directory. The command took the free lock for a stopped node, and the next trainer
reported the lock as bad input. Each reload released it too.

## Fix

The supervisor, or `run_node` in a single process, locks the directory at its start. The children inherit the descriptor,
and each `DiskStore` duplicates it. A directory that was replaced meanwhile is locked anew.

## Cost

A node creates its data directory before it has verified its encoders.
