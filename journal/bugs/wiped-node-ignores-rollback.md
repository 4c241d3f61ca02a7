# A wiped node keeps serving a withdrawn encoder

- State: fixed
- Rank: 2
- Scripts: `wiped_node_ignores_rollback`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_change_sequences.py::test_rollout_skips_its_comparison_only_for_a_withdrawn_encoder`

## How it showed

After the earlier files were deleted and the node was wiped, it took a rollback for a new rollout.

## Cause

Only the node's history and those files showed a rollback.

## Fix

The manifest's histories show it ([the undone rollout](undo-forces-unproven-encoder.md)).

## Cost

None beyond the histories in the manifest, which have one digest for each encoder that the fleet has had.
