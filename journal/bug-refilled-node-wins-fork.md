# Deleted labels count again in a fork once a node has trained on others

- State: open: a cut-off node that deletes many samples and then trains on a few keeps the evidence of the deleted ones, and its encoder can replace a better one at the heal; wipe its data directory before linking it.
- Rank: 1
- Promises: P60, P63
- Scripts: `refilled_node_wins_fork`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_branch_evidence.py::test_deleted_labels_are_no_evidence_after_steps_on_fewer_labels`

**Symptom.** 450 labels, after 8,000 deleted ones, beat 2,060. A small node fell from 79 to 48.

**Cause.** Steps restore `valid_percentage`, while the evidence keeps the deleted labels.

**Attempts.** Ordering by `valid_percentage` covers only the time before 17 steps. Lowering the evidence at a withdrawal is
untried: a holder that returns with an earlier term would then outrank the branch that has unlearned.
