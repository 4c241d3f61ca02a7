# A task whose `compute_targets` fails for a single row never served

- State: fixed
- Rank: 3
- Promises: P108, P148
- Scripts: `task_target_count_comes_from_single_rows`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

With `labels.squeeze()`, the task answered 503. With `len(outputs)` in `convert_outputs`, it could not be exported.

## Cause

The guard counts a task's targets on single rows. The export replaced `len` only in the files of layers.

## Fix

A single row that fails is passed twice, and the export covers the task's file.
