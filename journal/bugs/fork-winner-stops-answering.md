# A new district that wins a fork answers 503 at the heal

- State: fixed
- Rank: 2
- Promises: P17, P25
- Scripts: `fork_winner_stops_answering`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_new_district_keeps_answering_when_it_wins_against_a_longer_log`

**Cause.** Readiness compared its entry index with an attestation of the longer, losing branch.

**Fix.** A provisional encoder that is in sync is not superseded by an index, and a holder that is behind attests nothing.
