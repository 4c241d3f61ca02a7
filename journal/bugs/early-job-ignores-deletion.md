# After a restart into a rollout, the round after a deletion is fitted to the deleted samples

- State: fixed
- Rank: 3
- Promises: P88
- Scripts: `early_job_ignores_deletion`
- Found by: an independent model that tested the fixes
- Tests: `tests/node/test_early_job.py::test_round_after_a_resumption_is_fitted_to_a_relabelling_that_preceded_it`

**How it showed.** The round after a deletion scored 1, and the next one 86. Release 0.3.0 gave 86 at once.

**Cause.** Since f86f801, a node that resumes its stored model starts the next round's job at once, and kept its result whatever arrived meanwhile.

**Fix.** The job is repeated, and its updates are discarded, if samples were corrected before it was taken, or added while its result waited.

**Cost.** One more job. A correction during a slow first job delays that round's commit by it.
