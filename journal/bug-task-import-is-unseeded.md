# A module with both a task and an encoder is imported without a seed

- State: open: If one file defines both a task and an encoder, random constants at its top level differ in each process, which breaks exports and pins; seed them in that file.
- Rank: 2
- Promises: P29, P104
- Scripts: `task_import_leaves_constant_unseeded`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_random_constants.py::test_constant_that_is_drawn_at_import_is_the_same_in_each_process`

## How it showed

The node scored 73, and its export 11. 0.3.0 has this too.

## Cause

The task's factory imports the module first, outside [the seeded import](bug-random-constants-differ-by-process.md).

## Fix

None has been tried. Tasks are also built by the client, which must not import PyTorch, so the commands would have to
import the encoders first.

## Cost

None.

## Attempts that failed

None.
