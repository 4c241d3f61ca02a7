# Deleting all of one sensor's samples never reaches that sensor's log

- State: fixed
- Rank: 2
- Scripts: `deleted_sensor_is_never_unlearned`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_sensor_withdrawals.py::test_deletion_retrains_only_the_log_of_the_deleted_readings`, `tests/sync/log/test_sensor_withdrawals.py::test_sensor_without_readings_gets_an_update_without_labels_only_for_a_log`

## How it showed

A node with radar and lidar deleted its 3,000 radar samples, 86% of that log's labels. The log did not retrain, and `models revert` restored weights
from before the deletion.

## Cause

A log learns of a deletion only from an update, and the trainer made one only for a sensor that its steps had moved, or if the whole buffer was empty.
The same held if one radar sample remained, since a step needs two.

## Fix

After a series of steps, a sensor of a log also gets an update if it has no readings, or no delta since its latest withdrawal. Its delta is zero, so it
contributes nothing, but the deletion reaches the survey. In the script, no earlier restore point remains 30 rounds later.

## Cost

None measured.
