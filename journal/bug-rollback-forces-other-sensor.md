# A rollback of one sensor forces a worse new encoder of another

- State: fixed
- Rank: 2
- Scripts: `validation_file_hides_single_sensor_loss --control`
- Found by: an independent model that tested neighbours with different data; its script failed after a change to the rollbacks
- Tests: `tests/mixture/test_rollout_limits.py::test_rollback_of_one_sensor_does_not_force_a_worse_new_encoder_of_another`

## How it showed

One change restored the earlier lidar encoder, and gave radar one of a single hidden unit. The rollout ended at once, and requests with only radar fell from 83 to 32. No release had this bug.

## Cause

Withdrawals are decided for each sensor, and one withdrawn encoder made the whole change a rollback, which ends whatever it scores.

## Fix

The node records the sensors whose encoders such a change replaces without withdrawing them. The rollback waits while one of those alone has 10% more squared error. The script now ends at 83.

## Cost

The withdrawn encoder keeps serving meanwhile. `required_action` or a negative `gain` shows that, and a promotion ends it.
