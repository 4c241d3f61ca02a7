# `rollout abort` exits with 0 and the group stays on the canary

- State: fixed
- Rank: 1
- Scripts: `abort_rejected_after_added_sensor`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_commands.py::test_abort_removes_the_sensors_and_tasks_of_the_canary`, `tests/control/test_commands.py::test_promotion_that_other_nodes_would_reject_is_refused`

## How it showed

The canary added a sensor or a task, and the inventory gave it to the group. The group rejected the abort, which could not be repeated.

## Cause

`end_canary` kept the nodes' keys, which named what the stable definition lacks, and validated nothing.

## Fix

`publish --group` records `stable_keys`: each such node's sensors, tasks and adapters from before the canary, and those that the stable definition knows. The abort publishes them. For an earlier release's canary they come from `baselines.json`. `abort` and `promote` validate all nodes as `publish` does. The script and its variant pass.

## Cost

While a canary is open, the manifest has the earlier keys of its nodes. An abort removes the sensors and tasks that only the canary has.
