# One failing row made `evaluate` score nothing

- State: fixed
- Rank: 2
- Promises: P108, P149
- Scripts: `one_failed_row_aborts_evaluate`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_user_code_failures.py::test_evaluation_scores_the_rows_that_the_node_answers`

## How it showed

`evaluate` blamed the encoder for a task's NaN, even for a file without that task's labels.

## Cause

It predicted all rows and tasks as one request.

## Fix

`Predictor.predict_rows` gives NaN for each failing row and task. `evaluate` scores the rest, and reports `failed_row_count`.
If no labelled row of a task is answered, it fails with the cause.
