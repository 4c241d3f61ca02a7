# A sensor that only buses with over three candidates hold is never in sync

- State: fixed
- Rank: 2
- Promises: P23, P32
- Scripts: `bus_sensor_never_in_sync`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_sole_holder_with_more_candidates_than_slots_becomes_in_sync`

**Cause.** The connected radius expected a report from every candidate, though only three are linked.

**Fix.** With full slots, it expects only the active links.
