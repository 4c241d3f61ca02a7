# A restored backup makes the fleet erase its encoder a second time

- State: fixed
- Rank: 1
- Scripts: `restored_backup_repeats_deletion_in_log`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_restored_deletions.py`

## How it showed

A holder deleted 2,000 wrong samples and stored correct ones. Then a backup from before the deletion was restored. The log retrained again and dropped all restore points, and an untouched neighbour fell from 99 to 24.

## Cause

It is a regression of [the corrections file](restore-undoes-corrections.md). The start repeats the deletion, which raises the store's count of withdrawn samples above that of the restored tracker.
The tracker dated its record at the present round, so the record covered the correct labels too.

## Fix

The deletions that a start finds are dated at the stored entry. A branch that has applied a later record of the holder ignores them. If the restored store has more deletions than that record, the tracker renews the difference.

## Cost

A deletion in a stopped, restored store can hide behind a larger earlier one of samples that the backup lacks; the log then keeps those labels' credit. A holder in the ledger's pool has no record there, so
its repeated deletion can still count twice, unless a retraining followed it. Such a holder has under a fifth of the labels.

## Attempts that failed

Backdating alone lost a new deletion in a restored store, since the first update trains from the stored entry, before the node sees the ledger.
