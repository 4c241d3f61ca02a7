# `evaluate` scores rows that the server refuses

- State: fixed
- Rank: 3
- Scripts: `evaluate_scores_refused_rows`
- Found by: an independent model that tested a new user's workflows
- Tests: `tests/runtime/test_untrained_sensor.py::test_request_with_only_an_untrained_sensor_is_refused`

## How it showed

A file with only an untrained sensor got the score of the head's bias.

## Cause

Only the server checked that a request has a trained sensor.

## Fix

Such a file's rows count as failed, by the same `list_trained_sensors`. If no other row remains, the command names the sensors.

## Cost

None.
