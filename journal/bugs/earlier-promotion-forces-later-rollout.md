# One promotion also promotes sensors that are added later

- State: fixed
- Rank: 3
- Scripts: `earlier_promotion_forces_later_rollout`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_commands.py::test_promotion_covers_no_sensor_that_a_node_gains_later`, `tests/control/test_commands.py::test_promotion_outlasts_other_changes_until_its_encoder_is_withdrawn`

## How it showed

The rollout of an added sensor ended 2 rounds after its first 3 labels.

## Cause

Later manifests kept `is_promoted`, which ended any rollout.

## Fix

A promotion names its digests, and expires for a node that gains a sensor. It outlasts other changes, for a node that was down.

## Cost

A node that gains a sensor before it has followed a promotion compares the promoted encoders too. The manifest lists such nodes.
