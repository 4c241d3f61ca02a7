# A regression output without any label is answered with 0

- State: fixed
- Rank: 3
- Promises: C102
- Scripts: none
- Found by: an independent model that tested learning, as a lead
- Tests: `tests/tasks/test_unlabelled_output.py`

## How it showed

A task has two outputs, and all samples have NaN for the second. The node answers that output with 0, and the request succeeds.

## Cause

The output's mean and deviation are taken as 0.

## Fix

The model's private parameters name its unlabelled outputs (`model/unlabelled_outputs.py`). The server and an export answer those with NaN.
They do so after the model has run, since a NaN within it means that an encoder has failed. The earlier test expected the NaN from the predictor; its replacement asks a real node and its export.

An independent model that tested this fix found that `client.evaluate` then gave the score NaN (`unlabelled_output_scores_nan`), while `sheafmesh evaluate` still scored the 0.
Both now count such an output with an R² of 0, and leave it out of `rmse` and `mae`.

## Cost

A JSON answer has `null` for such an output. A model that an earlier release has saved answers 0 until its heads are fitted again.
