# A node that deleted samples under an earlier release reports a false score after the upgrade

- State: given up: A node that deleted samples under 0.2.0 or 0.3.0 still scores and compares rollouts on some trained rows, which only its wider margin shows; give it a `validation_file`.
- Rank: 2
- Promises: P112, P141
- Scripts: `upgrade_keeps_inflated_score`, `upgrade_after_deletion_drops_local_encoders`
- Found by: an independent model that tested upgrades
- Tests: `tests/model/test_upgraded_held_out_rows.py::test_only_rows_that_were_always_held_out_are_scored`, `tests/model/test_upgraded_deletions.py`

**How it showed.** After a deletion of 10 of 350 samples under 0.3.0, the upgraded node reported 100 ± 14 for a true 65. The same rows decide rollouts.

**Cause.** Under 0.2.0 and 0.3.0, a deletion moved the held-out blocks onto trained rows. The first fit after the upgrade kept those blocks for good.

**Fix.** In part. The margin grows by the share of the held-out rows that may have trained. That is a bound for the early blocks, and an
expectation for the others. The migration counts the withdrawals of 0.2.0 from its tombstones.

**Cost.** A small node's score then says nothing, until those rows leave or it gets a `validation_file`. The rows still favour the
retained model, so its rollout ends only on new samples, a `validation_file` or `promote`.

**Attempts that failed.** The first fix let those rows train. After 80 deletions, a node with 2,000 samples had none left to compare
its candidates on, gave up its `local` encoders, and fell from 78.5 to 60.4 (`upgrade_after_deletion_drops_local_encoders`).
