# The only holder of a sensor is ready after 6 rounds, not 3 to 4

- State: fixed
- Rank: 3
- Promises: P23
- Scripts: `sole_holder_slow_readiness`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_sole_holder_beside_ready_neighbours_is_in_sync_before_the_timeout`

**Cause.** Ready neighbours reported their connected radius only once per round.

**Fix.** A starting holder without an attestation sends a search radius, within which nodes report at once. Always doing so would
add reports to every link failure.
