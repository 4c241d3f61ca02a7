# A node that misses a revert and is wiped serves the undone weights

- State: fixed
- Rank: 3
- Promises: C77
- Scripts: `wiped_node_serves_reverted_weights`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_slots_after_revert.py::test_wipe_restores_only_the_members_that_a_revert_has_kept`

## How it showed

A snapshot from after the revert's point returned from the backup, and had a weight in the answers.

## Cause

A revert was noticed only as a change of the node's own log, which a wiped node lacks. The undone entries remain ancestors of the head.

## Fix

A slot records the latest order of each log that has left it in place. A snapshot does not return if the log has applied a later one.

## Cost

Such a node also loses its snapshots from before the point, which the log no longer names. After an upgrade, it loses those of 0.5.0 if it is wiped before its first round and the log has ever been reverted.
