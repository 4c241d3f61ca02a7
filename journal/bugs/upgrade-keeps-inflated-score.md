# A node that deleted samples under an earlier release reports a false score after the upgrade

- State: fixed
- Rank: 2
- Promises: P112, P141
- Scripts: `upgrade_keeps_inflated_score`, `upgrade_after_deletion_drops_local_encoders`
- Found by: an independent model that tested upgrades
- Tests: `tests/migrations/test_held_out.py::test_only_later_samples_are_scored_if_the_history_is_unknown`

## Resolution

Samples of unknown history count as trained. See [the held-out state](../held-out-state.md). The rest describes 0.4.0.

**How it showed.** After a deletion of 10 of 350 samples under 0.3.0, the upgraded node reported 100 ± 14 for a true 65. The same rows decide rollouts.

**Cause.** Under 0.2.0 and 0.3.0, a deletion moved the held-out blocks onto trained rows. The first fit after the upgrade kept those blocks for good.

**Fix.** In part. The margin grows by the share of the held-out rows that may have trained. That is a bound for the early blocks, and an
expectation for the others. The migration counts the withdrawals of 0.2.0 from its tombstones.

**Cost.** A small node's score then says nothing, until those rows leave or it gets a `validation_file`. The rows still favour the
retained model, so its rollout ends only on new samples, a `validation_file` or `promote`.

**Attempts that failed.** The first fix let those rows train. After 80 deletions, a node with 2,000 samples had none left to compare
its candidates on, gave up its `local` encoders, and fell from 78.5 to 60.4 (`upgrade_after_deletion_drops_local_encoders`).
