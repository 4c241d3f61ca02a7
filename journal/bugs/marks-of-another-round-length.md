# A reversed `round_seconds` leaves marks that block a link

- State: fixed
- Rank: 2
- Promises: P9
- Scripts: `reversed_round_length_blocks_link`
- Found by: an independent model that tested operations
- Tests: `tests/node/test_external_record.py::test_marks_of_another_time_base_are_dropped`, `tests/simulator/test_topology_search.py::test_topology_schedule_breaks_no_invariant`

**Cause.** The high-water marks stayed at twice the fleet's round, and refused every update.

**Fix.** The checkpoint stores the epoch and the round length, and a start with others drops the marks. Boot ids still refuse
replays.
