# A trained node that restarts while cut off neither answers nor commits for 6 rounds

- State: fixed
- Rank: 1
- Promises: P17, P57
- Scripts: `cut_off_restart_refuses`, `cut_off_second_restart_refuses`
- Found by: the journal
- Tests: `tests/node/test_external_record.py::test_intact_node_that_starts_cut_off_commits_and_answers_in_every_round`, `tests/node/test_external_record.py::test_cut_off_node_in_a_rollout_answers_after_a_second_restart`

**Cause.** It could not tell its own disk from an old copy (K8).

**Fix.** The external record names the last commit. An intact node that hears no peer for 1.5 rounds commits and serves, out of
sync. The first version still marked its disk as outdated during a rollout, so a second restart waited.

**Cost.** A node whose link returns within the timeout answers, and then refuses during its catch-up. Outdated nodes that reach
only each other still wait for the timeout. The availability checker still excuses a stall after any outdated start.
