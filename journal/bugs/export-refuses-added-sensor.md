# A model that is exported in the rollout of an added sensor refuses that sensor

- State: fixed
- Rank: 3
- Promises: P29, P148
- Scripts: `rollout_export_refuses_added_sensor`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_export_of_a_retained_model_takes_and_ignores_an_added_sensor`

## How it showed

The documented call with every sensor raised.

## Cause

The export traced the retained model's sensors.

## Fix

It takes the node's sensors, and ignores those that the model lacks.

## Cost

None.

## Attempts that failed

None.
