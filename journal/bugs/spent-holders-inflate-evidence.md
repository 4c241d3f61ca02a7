# Holders that spent their privacy budgets on a lost branch count as evidence of the winner

- State: fixed
- Rank: 2
- Promises: P60, P63
- Scripts: `spent_holders_inflate_evidence`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_branch_evidence.py::test_labels_whose_budget_was_spent_on_a_lost_branch_are_no_evidence`, `tests/sync/log/test_deletion_forks.py`

## How it showed

A log of 200 labels beat one of 600.

## Cause

A holder counted if it had ever contributed. After a snapshot it did not know where the branches had forked.

## Fix

A snapshot entry lists the last 12 terms of its branch, so a holder knows which of its contributions are ancestors of its
tip. Its labels count in full if that branch gets half of its budget, and in proportion below that.

## Cost

Up to about 110 bytes in a snapshot entry. A contribution to the same log from before those 12 terms always counts. A
wiped holder with a spent budget adds nothing to the survey, but the log keeps its evidence.

## Attempts that failed

None.
