# A node that deleted samples under an earlier release reports a false score after the upgrade

- State: fixed
- Rank: 2
- Promises: P112, P141
- Scripts: `upgrade_keeps_inflated_score`
- Found by: an independent model that tested upgrades
- Tests: `tests/model/test_upgraded_deletions.py`

**How it showed.** After a deletion of 10 of 350 samples under 0.3.0, the upgraded node reported 100 ± 14 for a true 65. The same rows decide rollouts.

**Cause.** Under 0.2.0 and 0.3.0, a deletion moved the held-out blocks onto trained rows. The first fit after the upgrade kept those blocks for good.

**Fix.** A withdrawal moved a block by at most one row, so that many rows at the end of each block count as trained. The migration counts
the withdrawals of 0.2.0 from its tombstones.

**Cost.** After 72 withdrawals, and fewer on a small node, there is no score until new samples arrive, and a rollout may need `promote`.
If the deleted row was the one in about 400 that anchors a block, the block that replaced it is still trusted.
