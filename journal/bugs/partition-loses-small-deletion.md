# A small holder's deletion during a partition never retrains the fleet's branch

- State: open
- Rank: 3
- Promises: docs/design/forks.md, Retraining
- Scripts: none
- Found by: a lead on wiped holders
- Expected to fail: `tests/sync/log/test_pooled_deletions.py::test_deletion_of_a_fifth_of_the_weight_but_not_of_the_labels_starts_a_retraining`

## How it showed

Three simulated holders have 2,400, 450 and 40 labels. The second deletes all of its own in round 22, which is over a fifth of the weight. With its link up, the log retrains in round 23.
If it is cut off until round 36, the fleet's branch has not retrained by round 45. The same holds if it is also wiped in that time. It was not run on real processes.

## Cause

A holder with under a fifth of the labels is in the ledger's pool, so no branch applies its record, and only its surveys report the deletion. The tracker clears that report at each retraining,
also at one of its own branch, which then loses. A wiped holder starts on a log that has learned nothing, so a deletion that it finds at its start counts as 0.

## Why it is open

The tracker could restore its report after a lost fork. But it knows only the pool's credit on the winning branch, and not how many of its own labels that has learned.
A bus that stored and deleted 3,000 labels while it was away would then retrain a fleet that never learned them. A fix needs the holder's label count at the fork's last common entry. None was built.
