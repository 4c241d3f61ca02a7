# A node that is wiped in a rollout of pretrained weights crashes at every start

- State: fixed
- Rank: 1
- Promises: C48
- Scripts: `wipe_in_weights_rollout_prevents_start`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_slot_backup.py::test_members_return_after_a_wipe_that_has_deleted_the_copy_of_their_pretrained_weights`, `tests/node/test_slot_backup.py::test_member_that_cannot_be_built_is_dropped_after_a_wipe`

## How it showed

The node exited with `cannot build the earlier radar encoder`, although the weights file and the factory were in place.

## Cause

The snapshots in the backup named the copy of the weights in the data directory. The error of restoring one ended the round's job.

## Fix

A snapshot returns only beside a model with the same digests, so it takes that model's path. One that still cannot be built is dropped with a warning.

## Cost

None: such a node did not run.
