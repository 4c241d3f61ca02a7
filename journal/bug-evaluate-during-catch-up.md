# `evaluate` scores a restored model that the node does not serve

- State: fixed
- Rank: 3
- Scripts: `evaluate_accepts_restored_model_in_catch_up`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/cli/test_node.py::test_model_of_a_node_that_catches_up_is_neither_scored_nor_exported`

## How it showed

While a restored node reported `is_catching_up`, `evaluate` exited with 0 and scored the backup's round.

## Cause

The backup's record says that its model serves, and only the node's first commit replaces it.

## Fix

`evaluate` and `export` ask a node that may be running, and fail if it has no model and catches up.

## Cost

A stopped node's restored model is still used. If all of a node's processes are paused, the command first waits for the client's timeout.
