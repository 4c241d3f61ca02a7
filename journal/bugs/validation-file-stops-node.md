# A validation file with only an added sensor ends the node at every start

- State: fixed
- Rank: 2
- Scripts: `validation_file_of_added_sensor_stops_node`
- Found by: an independent model that tested neighbours with different data
- Tests: `tests/node/test_validation_set.py::test_validation_samples_with_only_an_added_sensor_leave_the_comparison_to_the_held_out_rows`

## How it showed

The node accepted the file, and exited with a traceback in its first round.

## Cause

The replaced model has none of the file's sensors, so its prediction raised `ValueError`.

## Fix

A model is scored only on the sensors that it has. Such a file gives the new model's score, and the held-out rows compare the two models.

## Cost

None.
