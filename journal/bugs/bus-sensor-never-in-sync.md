# A sensor that only buses with over three candidates hold is never in sync

- State: fixed
- Rank: 2
- Promises: P23, P32
- Scripts: `bus_sensor_never_in_sync`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_sole_holder_with_more_candidates_than_slots_becomes_in_sync`, `tests/node/test_discovered_readiness.py::test_sole_holder_becomes_in_sync_when_a_candidate_starts_after_its_slots_are_full`

**Cause.** The connected radius expected a report from every candidate, though only three are linked.

**Fix.** With full slots, it expects only the active links and the candidates that have never answered. It keeps asking those until its encoders are verified.

**Cost.** Up to 4% of the budget, while an encoder is unverified.

**Attempts that failed.** At first a bus with full slots asked no more. A candidate that was in its silent round at the first request then never answered,
and the script failed in most runs.
