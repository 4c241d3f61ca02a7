# A wiped or restored node reports an earlier round, or reuses a number

- State: fixed
- Rank: 1
- Promises: P11, P37
- Scripts: `round_goes_back_after_restore`, `restored_node_reuses_model_version`
- Found by: the journal, and an independent model that checked histories
- Tests: `tests/node/test_external_record.py::test_round_does_not_decrease_after_a_lost_disk_and_a_slow_clock`, `tests/node/test_external_record.py::test_node_that_is_restored_within_a_round_does_not_reuse_its_number`

**Symptom.** Round 19 was followed by round 8 after a restore with a slow clock (K1).

**Cause.** Only the data directory and the clock numbered the rounds.

**Fix.** Before each commit, the node syncs its first unused number and the commit's id to `identity.key.state`. Fault seeds
25321, 27120 and 33946 pass without the limit `lost_disk_and_wrong_clock`.

**Cost.** One more `fdatasync` per round, not timed. A machine that loses that file too depends on its clock, as before.
