# A promotion ends the rollout of an encoder that the canary did not change

- State: fixed
- Rank: 1
- Scripts: `promotion_forces_unrelated_rollout`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_commands.py::test_promotion_covers_only_the_encoders_of_its_canary`

## How it showed

`rollout promote` of a position canary ended a worse radar encoder's rollout on a node without a position sensor. It fell from 100 to 76-80.

## Cause

`is_promoted` covered the whole revision.

## Fix

The manifest has `promoted_digests`, the canary's new encoders. A node ends a rollout only if that changes one of them, and replaces no other encoder.

## Cost

A node on which both encoders are in one rollout keeps comparing, until `models promote`.
