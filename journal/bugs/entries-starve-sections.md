# A sequencer with three leaves sends 7% of its sections

- State: fixed
- Rank: 1
- Promises: P6, P62
- Scripts: `entries_starve_sections`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_hubs.py::test_sequencer_with_three_leaves_sends_sections_in_most_rounds`, `tests/mesh/test_outbox.py::test_entries_that_exceed_the_budget_leave_a_projection_its_bytes`

**Cause.** Sections left only below 75% of the budget, and not at all during backlog.

**Fix.** They reserve their bytes in the window. The script counts 171 of 180, from 13.

**Cost.** Entries and backlog have up to 14% less at a busy relay.
