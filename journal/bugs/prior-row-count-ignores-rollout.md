# Rows that get the bias in a rollout are not counted

- State: fixed
- Rank: 2
- Promises: P71
- Scripts: `prior_row_count_ignores_rollout`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_serving_state.py::test_row_with_only_an_added_sensor_counts_as_a_prior_row`

## How it showed

Rows with only an added sensor got the bias, and `prior_row_count` was 0.

## Cause

The count used the request's sensors.

## Fix

It uses those of the served model.
