# A report judges no heal while one node's disk is full

- State: fixed
- Rank: 3
- Promises: P163
- Scripts: `full_disk_disables_reconvergence_check`
- Found by: an independent model that tested the fixes of the reports
- Tests: `tests/report/test_absent_nodes.py::test_fleet_that_never_agrees_fails_while_one_disk_stays_full`, `tests/simulator/test_fault_search.py::test_node_with_a_full_disk_does_not_fail_the_heal_of_the_others`

## How it showed

With one `full_disk` until the end, a fleet that never agreed passed, with the heal `not judged`.

## Cause

Such a node rightly serves an old encoder, and the probes sum whole groups, so its disagreement cannot be told from the
others'.

## Fix

A node is left out of the probes while its disk is full, and the bound restarts for the others, as for a node that is down.

## Cost

None.

## Attempts that failed

None.
