# A regression output without any label is answered with 0

- State: open
- Rank: 3
- Scripts: none
- Found by: an independent model that tested learning, as a lead
- Expected to fail: `tests/tasks/test_unlabelled_output.py`

## How it showed

A task has two outputs, and all samples have NaN for the second. The node answers that output with 0, and the request succeeds.

## Cause

The output's mean and deviation are taken as 0.

## What a fix needs

The answer should be NaN. The predictor and the server's programs take any NaN for a failed encoder, so each would need the set of unlabelled outputs.
Refusing the request would end the answers for the labelled outputs. Neither was built.
