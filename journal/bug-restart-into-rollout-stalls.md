# A restart into a rollout stalls commits for about 3 rounds

- State: open: after a restart into a rollout, the first trained round can take about 3 rounds, while the stored model answers.
- Rank: 3
- Promises: P106
- Scripts: none
- Found by: the journal
- Tests: `tests/node/test_external_record.py::test_restart_into_a_rollout_trains_during_its_first_round`

**Cause.** The first job waits for the next round's entry, and then fits two candidates (K9).

**Attempts.** Starting that job at once and holding its commit passed this test. It failed an existing test that expects no job in
the first round, and was not kept.
