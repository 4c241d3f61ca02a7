# One huge label of a user's task stopped the encoder's training for all tasks

- State: fixed
- Rank: 2
- Promises: P108
- Scripts: `large_target_stops_encoder_training`
- Found by: the journal
- Tests: `tests/model/test_user_code_failures.py::test_large_targets_of_one_task_leave_the_encoder_update_of_all_tasks`

## How it showed

With a label of 9e11, steps were skipped. With three of about 1e4, the update had a correlation of -0.06 with the right one.

## Cause

All tasks share one gradient of a fixed norm, which the largest target dominates or overflows.

## Fix

If a target exceeds 100, the encoders' objective divides the task's targets by their 90th percentile, and leaves out those
still above 100. The heads keep the targets, so the outlier still spoils its own task's head.
