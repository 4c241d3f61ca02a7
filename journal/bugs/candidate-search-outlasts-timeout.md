# An empty bus with many candidates answers from its own log

- State: fixed
- Rank: 2
- Promises: P21
- Scripts: `wiped_bus_with_many_candidates`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_empty_node_waits_until_it_has_asked_every_candidate`

**Cause.** Asking 256 candidates takes 7 rounds, and the timeout is 6.

**Fix.** The timeout counts from the end of the first pass.

**Cost.** An empty bus that finds nobody waits that much longer.
