# A module with both a task and an encoder is imported without a seed

- State: fixed
- Rank: 2
- Promises: P29, P104
- Scripts: `task_import_leaves_constant_unseeded`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/cli/test_user_imports.py`, `tests/model/test_random_constants.py::test_constant_that_is_drawn_at_import_is_the_same_in_each_process`

## How it showed

The node scored 73, and its export 11. 0.3.0 has this too.

## Cause

The task's factory imported the module first, outside [the seeded import](random-constants-differ-by-process.md).

## Fix

From `format_version = 4`, `node`, `export` and `evaluate` begin with a seeded import of the modules of the node's
encoders, adapters and tasks. The client has no PyTorch, and imports a task unseeded.

## Cost

None.

## Attempts that failed

None.
