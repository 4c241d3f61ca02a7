# Deleted labels count again in a fork once a node has trained on others

- State: fixed
- Rank: 1
- Promises: P60, P63
- Scripts: `refilled_node_wins_fork`, `other_branch_deletion_loses_fork`, `stale_bus_restores_deleted_labels`, `last_upgraded_node_restores_deleted_labels`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_branch_evidence.py::test_deleted_labels_are_no_evidence_after_steps_on_fewer_labels`, `tests/sync/log/test_deletion_forks.py`

## How it showed

450 labels, after 8,000 deleted ones, beat 2,060. A small node fell from 79 to 48.

## Cause

Steps restored `valid_percentage`, while the evidence kept the deleted labels. A lead over a rival also stayed for good,
whatever became of its labels.

## Fix

The steps after a withdrawal limit the *remaining* evidence to the present labels, plus the square of the absent holders'
weight. Branches are ordered by it. A lead counts only up to the labels that are present.

An order that falls would let a holder that missed the deletion bring the old branch back. So between branches of one log,
the larger deletion counts for both, except for labels surveyed since, and for those that the deleting branch learned after
it had last lost a holder (`sync/log/order.py`).

## Cost

An announcement has five more fields and an entry nine. The order is no longer transitive: a retrained branch, a stale
branch of the same log and a third log can each outrank the next. No run has shown that.

Deletions below a fifth of the fleet's weight restart no training, and still count. A log whose labels were all deleted
loses to a small one even if they were right, since nothing tells them from a wrong file. All logs that earlier releases
started count as one log.

## Attempts that failed

With only the new order, the fleet won and lost two rounds later: [the loser's withdrawals](withdrawals-exceed-contributions.md)
were subtracted from the winner.

Counting every deletion for both branches let an emptied bus beat a fleet whose main holder was down: a bystander fell from 89
to 16. A refilled side of several holders [can still win so](restart-in-partition-shares-deletion.md), if one of them was missed between the ingest and the deletion.
