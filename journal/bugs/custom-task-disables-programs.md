# A custom task removes all of a node's programs

- State: fixed
- Rank: 2
- Scripts: `custom_task_disables_all_programs`
- Found by: an independent model that tested a new user's workflows
- Tests: `tests/model/test_program_coverage.py::test_custom_task_costs_at_most_its_own_program`

## How it showed

With any custom task, even the built-in beam task was answered only by the trainer.

## Cause

The guard around a user's `convert_outputs` converts to NumPy, which a recording refuses. All tasks share one recording.

## Fix

A recording calls the user's method directly, and the check compares it with the guarded one. A task that cannot be recorded,
or that fails its check, loses only its own program. `rad2deg`, which the manual's example uses, has an implementation.

## Cost

None.
