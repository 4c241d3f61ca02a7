# A frozen model keeps its weight after a catch-up

- State: fixed
- Rank: 3
- Tests: `tests/node/test_readiness.py::test_disk_that_is_restored_with_its_clock_is_found_to_be_outdated_until_the_timeout`, `tests/node/test_replaced_logs.py::test_wiped_node_serves_the_earlier_encoder_within_the_bound_and_rejoins_its_log_later`

## Cause

A restored definition begins with an empty log, from which no snapshot descends, so the snapshots became `retained` for good. And stacking gives two equal models half of the weight each,
so the branch of a restored disk never left.

## Fix

In a rollout, only a log that is in sync decides on a snapshot's descent. A `retained` slot also leaves after 10 rounds in which each task's error is no lower on it,
and the node's rows exclude a loss of 10%.
