# A wiped node answers 503 throughout a rollout that `enroll` has not recorded

- State: fixed
- Rank: 2
- Promises: P17, P152
- Scripts: `upgraded_rollout_blocks_wiped_node`
- Found by: an independent model that tested [the substitute](wiped-node-in-rollout.md), which caused it
- Tests: `tests/runtime/test_stored_models.py::test_rollout_keeps_the_replaced_definition_outside_the_data_directory`

## How it showed

A rollout to a worse encoder began under release 0.3.0. After the upgrade, a wiped node refused for all 50 rounds.

## Cause

The node does not serve a rejected encoder, and only the `enroll` that replaced a definition kept it for the substitute.

## Fix

A node that starts in a rollout writes the replaced definition beside its `identity_file`. That also covers a
`fleet.toml` that is edited by hand.

## Cost

A node that loses that directory too still refuses until it gets a neighbour's file, or `encoder.rollout=immediate`.
