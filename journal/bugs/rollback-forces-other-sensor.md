# A rollback of one sensor forces a worse new encoder of another

- State: fixed
- Rank: 1
- Scripts: `validation_file_hides_single_sensor_loss --control`, `rollback_forces_other_sensors_encoder`
- Found by: an independent model that tested neighbours with different data; its script failed after a change to the rollbacks
- Tests: `tests/mixture/test_rollout_limits.py::test_rollback_of_one_sensor_does_not_force_a_worse_new_encoder_of_another`, `tests/mixture/test_rollout_limits.py::test_rollback_of_one_sensor_does_not_force_an_unmeasured_encoder_of_another`, `tests/control/test_change_sequences.py::test_withdrawal_ends_no_open_comparison_of_another_sensor`

## How it showed

One change restored the earlier lidar encoder, and gave radar one of a single hidden unit. The rollout ended at once, and requests with only radar fell from 83 to 32. With the worse encoder in an earlier manifest, accuracy fell from 99 to 56. No release had this bug.

## Cause

Withdrawals are decided for each sensor, and one withdrawn encoder made the whole change a rollback, which ends whatever it scores.

## Fix

The node records the sensors whose encoders such a change replaces without withdrawing them. The rollback waits while one of those alone has 10% more squared error. It also waits while that sensor alone has under 10 rows. The first script now ends at 83.

If the other sensor's rollout is already open, no withdrawal ends it, and the whole models are compared. Dropping the model would leave only the encoder that has lost. The second script keeps 100.

## Cost

The withdrawn encoder keeps serving meanwhile. `required_action` or a negative `gain` shows that, and a promotion ends it. Within one change, an encoder that is as good alone, but worse together with other sensors, still goes with the rollback.
