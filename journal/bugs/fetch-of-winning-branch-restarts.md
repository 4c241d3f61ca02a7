# Holders keep their own log although a trained one is three relays away

- State: fixed
- Rank: 1
- Promises: P8, P18
- Scripts: `empty_branch_never_joins_trained_one`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_slow_paths.py::test_holders_without_labels_join_a_trained_log`

**Cause.** Each new head of either branch restarted the fetch, which took over a round.

**Fix.** Once the greater branch has grown during a fetch, the node makes a standing request, and is not in sync. Simulated hops
of 0.2 round: 9, 7 and 8 rounds, from over 34, over 34 and 9.
