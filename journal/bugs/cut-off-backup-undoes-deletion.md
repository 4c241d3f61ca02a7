# A backup that is restored while its node is cut off can bring the deleted labels' branch back

- State: fixed
- Rank: 2
- Promises: P60, P63
- Scripts: none
- Found by: a model that tested [the fix for connected nodes](backup-undoes-deletion.md), in the simulator
- Tests: `tests/sync/log/test_departures.py::test_bystanders_backup_does_not_undo_a_deletion`

## Resolution

Each branch applies [deletion records](../deletion-records.md) to its own ledger, and a branch with any evidence outranks one without.

## How it showed

The fleet returned to a branch with an evidence of about 2,650, of which 490 labels still existed. It takes a fleet that lost no holder, and
no survey, between the ingest and the deletion.

## Cause

The restored node starts a term of its own, so its head no longer shows where it forked. A holder that leaves in the same
survey in which another joins is missed too, since departures are counted, not named.

## Fix

None. Both sides would have to know the fork's entry from two announcements alone.

## Cost

None.

## Attempts that failed

Counting every deletion for both branches [let an emptied bus beat the fleet](refilled-node-wins-fork.md).
