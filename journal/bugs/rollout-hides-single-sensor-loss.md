# A rollout ends although requests with only the replaced sensor get worse

- State: fixed
- Rank: 3
- Promises: P69, P141
- Scripts: `rollout_hides_single_sensor_loss`
- Found by: an independent model that tested changes and upgrades
- Tests: `tests/node/test_redundant_sensor_rollout.py::test_rollout_keeps_the_score_of_requests_with_only_the_replaced_sensor`

## Resolution

The subset heads give leave-one-out residuals. [The mixture](../mixture.md) has weights for each subset, and a rollout ends only if each replaced sensor alone is as good.

## How it showed

Two nodes with radar and lidar switched to a radar encoder with one hidden unit. Requests with only radar fell from 84 to 33, and to 29 in 0.3.0.

## Cause

`compare_candidates` scores each row with all of its sensors. The subset heads have no held-out predictions to compare.

## Attempts that failed

No fix was built. It needs those predictions, and a further condition in the pooled gains, so that small nodes do not follow. That
condition would also hold back an encoder that is better together with the other sensors but worse alone, and there was no time to
measure how often. The test's second case shows that a `validation_file` keeps the rollout open.
