# After `round_seconds` is raised, nodes misjudge the age of their disks

- State: fixed
- Rank: 1
- Promises: P11, P21, P22
- Scripts: `longer_round_breaks_restart`, `outdated_nodes_confirm_each_other`
- Found by: independent models that tested operations and the mesh
- Tests: `tests/node/test_external_record.py::test_disk_age_is_known_while_mesh_time_leads_every_wall_clock`

**Symptom.** Short restarts answered 503 for 6 rounds, and two outdated nodes skipped their catch-up.

**Cause.** Mesh time then leads every wall clock, so their difference says nothing about the downtime.

**Fix.** The external record holds the wall clock of the last commit, and the downtime is the difference of two readings. It does
not set the clock: a wall clock that was corrected in between would move the fleet's round.
