# A validation file hides the loss of one sensor

- State: fixed
- Rank: 2
- Scripts: `validation_file_hides_single_sensor_loss`
- Found by: an independent model that tested neighbours with different data
- Tests: `tests/node/test_validation_set.py::test_validation_samples_do_not_hide_the_loss_of_one_sensor`

## How it showed

With a file of both sensors, a rollout ended that took the requests with only radar from 82 to 27.

## Cause

The file's residuals replaced those of every subset of sensors. It also counted as evidence for sensors and tasks that it lacked.

## Fix

The subsets keep their held-out residuals, and in a rollout the file scores each replaced sensor alone. It overrides the neighbours only for the tasks and subsets that it has scored,
and compares the whole models only if it has every changed sensor.

## Cost

In a rollout, the file's rows pass once more through each replaced sensor's encoder.
