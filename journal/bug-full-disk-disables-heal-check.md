# A report judges no heal while one node's disk is full

- State: open: a report does not judge a heal while a `full_disk` event lasts, so a fleet that never agrees can pass.
- Rank: 3
- Promises: P163
- Scripts: `full_disk_disables_reconvergence_check`
- Found by: an independent model that tested the fixes of the reports
- Tests: `tests/report/test_absent_nodes.py::test_fleet_that_never_agrees_fails_while_one_disk_stays_full`

## How it showed

With one `full_disk` until the end, a fleet that never agreed passed, with the heal `not judged`.

## Cause

Such a node rightly serves an old encoder, and the probes sum whole groups, so its disagreement cannot be told from the
others'.

## Fix

None yet. The simulator and the cluster would have to leave it out of the probes.

## Cost

None.

## Attempts that failed

None.
