# A restart returns dropped earlier models from a stale backup

- State: fixed
- Rank: 3
- Promises: P63
- Scripts: none
- Found by: an independent model that read [the fix for wipes](wipe-erases-earlier-models.md)
- Tests: `tests/node/test_slot_backup.py::test_stale_backup_does_not_return_dropped_members_at_a_restart`, `tests/node/test_slot_backup.py::test_file_has_no_private_arrays_and_its_faults_are_only_logged`

## How it showed

In a simulation, the deletion of half of a node's samples dropped both earlier models. With the backup from before, as after a failed
write or a crash just after the commit, both answered again after a restart, with two thirds of the weight.

## Cause

Any checkpoint without members took those of `identity.key.models`. Only a commit that changed a member wrote the file.

## Fix

An intact disk takes only the members that it names as [pending](wiped-node-overwrites-earlier-models.md). Every commit writes
the file if it differs, so a failed or missed write is repeated. A wipe before any write succeeds still finds the stale file.

## Cost

A node with members encodes their backup in every round, on the storage thread.
