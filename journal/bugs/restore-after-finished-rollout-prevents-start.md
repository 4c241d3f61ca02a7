# A backup from before a finished rollout cannot start

- State: fixed
- Rank: 2
- Scripts: `restore_after_finished_rollout_prevents_start`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_change_sequences.py::test_node_starts_without_the_factory_of_an_encoder_that_a_manifest_has_replaced`

## How it showed

Without the earlier factory, every start exited with 2. The manifest overrode `encoder.rollout=immediate`, which the error recommends.

## Cause

The start reopened the rollout, and a node that does not start gets no manifest.

## Fix

If a manifest has replaced the stored encoder and the node cannot build that, it discards the model and catches up. A running node rejects such a manifest instead. The setting in the node's own file discards any model that cannot be built, and has no other effect under a manifest.

## Cost

The backup's model is lost, and the node answers 503 until it has caught up. Its samples stay.
