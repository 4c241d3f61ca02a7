# `rollout status` shows the replaced model's score for a canary

- State: fixed
- Rank: 2
- Scripts: `rollout_status_shows_old_score_for_canary`
- Found by: an independent model that tested the known bugs
- Tests: `tests/node/test_rollout_reports.py::test_summary_has_the_score_of_the_new_encoder_and_not_that_of_the_replaced_one`

## How it showed

A canary that lost 29 points was listed with 89. Its promotion took both nodes from 87 to 65.

## Cause

The summary filed the live score of the served mixture under the configured encoder, which had no weight in it.

## Fix

The status has `rollout.score`, the new model's own score on held-out and new rows. The summary files that under an encoder `in rollout`, and no score if it is unknown.

## Cost

That figure is from other rows than the live score beside it.
