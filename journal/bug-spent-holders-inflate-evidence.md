# Holders that spent their privacy budgets on a lost branch count as evidence of the winner

- State: open: labels whose privacy budget was spent on a discarded branch count for the log that their holder follows, so a weaker log can win a later fork.
- Rank: 2
- Promises: P60, P63
- Scripts: `spent_holders_inflate_evidence`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_branch_evidence.py::test_labels_whose_budget_was_spent_on_a_lost_branch_are_no_evidence`

**Symptom.** A log of 200 labels beat one of 600.

**Cause.** A holder counts if it has ever contributed. After a snapshot it does not know where the branches forked.

**Attempts.** None.
