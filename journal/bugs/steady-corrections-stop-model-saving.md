# Under a steady stream of corrections no model is saved

- State: fixed
- Rank: 2
- Promises: P147
- Scripts: `steady_corrections_stop_model_saving`
- Found by: an independent model that tested recorded histories
- Tests: `tests/runtime/test_stored_models.py::test_models_are_saved_under_a_steady_stream_of_corrections`

## How it showed

At 20 relabellings a second, 70 rounds saved nothing.

## Cause

A correction between a job's start and its commit skipped the save, to keep sketches of withdrawn samples off the disk.

## Fix

Such a model is saved without its kernel heads, as the next erasure would leave it.
