# The status scores only one half of a served blend

- State: fixed
- Rank: 2
- Promises: P33, P112
- Scripts: none
- Found by: the model that fixed [lost forks](lost-fork-skips-blend.md)
- Tests: `tests/node/test_candidate_inputs.py::test_status_scores_the_mixture_and_not_the_current_model`

## How it showed

A node answered with an accuracy of 86.6, while its `held_out_score` on a validation file was 40.5.

## Cause

The status took the scores of the first served source.

## Fix

A blend is scored on the mean of its halves' predictions. The served model averages before the task converts its
outputs, so the two differ slightly for a task with a nonlinear conversion.
