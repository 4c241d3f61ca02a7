# Deleting samples of one sensor retrains the logs of the others

- State: fixed
- Rank: 3
- Scripts: `deletion_retrains_other_sensors_log`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_sensor_withdrawals.py::test_deletion_retrains_only_the_log_of_the_deleted_readings`, `tests/sync/log/test_sensor_withdrawals.py::test_relabelling_retrains_only_the_log_of_the_relabelled_readings`, `tests/sync/log/test_sensor_withdrawals.py::test_withdrawals_of_an_earlier_release_count_for_every_sensor`

## How it showed

A node deleted 3,000 samples that had only lidar. The fleet's radar log retrained, and every holder lost its restore points.

## Cause

The store had one count of withdrawn samples, and every sensor's update carried it.

## Fix

The store's manifest also counts the withdrawn samples by array name, in two optional fields, so the format version stays 5. An update has its sensor's
count. A withdrawal without names counts for every sensor, as before: one of an earlier release, or the deletion of a row whose `array_names` is missing or damaged.
So each log's stored count stays valid across an upgrade. In the script, all restore points remain.

## Cost

A deletion runs one more query over the selected rows, which reads no readings.
