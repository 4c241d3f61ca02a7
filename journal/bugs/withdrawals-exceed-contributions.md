# Deleted labels that never trained a log are subtracted from the other holders' labels

- State: fixed
- Rank: 1
- Promises: P60, P63, P64, P88
- Scripts: `window_zeroes_evidence`, `returning_window_resets_log`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_withdrawn_shares.py`, `tests/sync/log/test_deletion_forks.py::test_node_that_has_replaced_many_samples_by_few_loses`

## How it showed

A window of 20 samples, too few to contribute, took the evidence of 1,200 labels to 0. A bus that had turned its window over
while out of range released the fleet's anchor on its return, and a bystander fell from 80 to 24.

## Cause

A holder reported every deletion of its life to whichever branch it followed.

## Fix

A holder withdraws only what it has contributed to that branch, and at most its own weight until the log has subtracted
that. A survey from another branch loses its withdrawals. No withdrawal takes the coverage below the weight of the holders
whose budgets are spent.

## Cost

One more field in each survey.

## Attempts that failed

Crediting an update to the entry that it was trained from: the last common entry then vouched for a cut-off node's samples.
