# A restart into a rollout stalls commits for about 3 rounds

- State: fixed
- Rank: 3
- Promises: P106
- Scripts: none
- Found by: the audit (K9, `changes` and `shard` with seed 302)
- Tests: `tests/node/test_external_record.py::test_restart_into_a_rollout_trains_during_its_first_round`

**Cause.** A start commits a stored pinned or retained model at once. The first job then waited for the next round's entry,
although it is the slowest: it has no cached embeddings, and fits two candidates.

**Fix.** That job follows the commit without a wait. It belongs to the next round, so its result is held until that begins.

**Cost.** The second round after such a start trains on the stored entry of each log.

**Attempts that failed.** Holding only the commit counted the job, and made its contribution, in the round in which the node sends nothing.
