# Failed commits, a crash loop, a wipe or a restore renewed the privacy budget (K15, part of K14)

- State: fixed
- Rank: 1
- Promises: P53
- Scripts: `failed_commits_reset_privacy_budget`, `crash_loop_bypasses_privacy_budget`
- Found by: an independent model that tested security, and the journal
- Tests: `tests/sync/log/test_privacy_durability.py`

## How it showed

A simulated holder of 34 samples releases an exposure of 1.29 without faults. It released 1.88 with failed commits, 2.69 with
restores, 3.66 with wipes and 4.05 in a crash loop.

## Cause

A contribution left whether or not a commit had stored its charge, and the account was only in the data directory.

## Fix

Each commit reserves the next charge. A holder with a finite budget sends only what a successful commit has reserved, and a
start counts all that is stored as spent. The accounts of the last 64 encoders are also in the record beside the identity
file.

## Cost

After a start, such a holder's first update is not sent, and one reservation is lost. Killed 6 times, a node with 26 samples
sent 3 updates, against 6 without crashes. A wiped node that has spent its budget contributes again only with more samples.
[Neighbours cover the loss of that record](reinstalled-machine-renews-budget.md).

That holds even if all its samples are new. In `wiped_holder_keeps_spent_budget`, both nodes of a pair are wiped, and the
one with 20 labels falls from 50 points to 28, against 44 before the fix. Renewing the budget for readings with new digests
was rejected without a trial: the same readings at another precision, or new frames of the same scenes, would renew it too.
