# After a second deletion, a backup from before the first brings the deleted labels' branch back

- State: fixed
- Rank: 2
- Promises: P60, P63, P109
- Scripts: `second_deletion_lets_backup_win`
- Found by: an independent model that tested [the fix for one deletion](backup-undoes-deletion.md)
- Tests: `tests/sync/log/test_departures.py::test_bystanders_backup_does_not_undo_a_deletion`

## Resolution

Each branch applies [deletion records](../deletion-records.md) to its own ledger, and a branch with any evidence outranks one without.

## How it showed

The fleet followed the restored node's branch in 4 of 7 runs. That node scored 13 instead of 26 to 49. The bug is older than that fix.

## Cause

An entry names the term and the round of only its latest unshared deletion. A head from before an earlier one is exempt from both.

## Fix

None.

## Cost

None.

## Attempts that failed

None was built, since the bug was found too late to test a change to the protocol. A list with each deletion's term and range of rounds should fix it,
at up to 16 bytes for each in every announcement. Counting the earlier deletion as shared would widen
[another bug](restart-in-partition-shares-deletion.md) to a lone node.
