# A node that is down turns a report's checks off

- State: fixed
- Rank: 2
- Promises: P163, P167, P168
- Scripts: `dead_node_disables_reconvergence_check`, `dead_node_hides_heal_time`, `unscored_group_passes_expectation`
- Found by: an independent model that tested the reports
- Tests: `tests/report/test_absent_nodes.py::test_fleet_that_never_agrees_fails_while_one_node_stays_down`, `tests/report/test_absent_nodes.py::test_heal_time_leaves_out_a_target_that_stays_down`, `tests/report/test_absent_nodes.py::test_group_without_a_scored_node_is_inconclusive`

## How it showed

With one node down, a fleet that never agreed passed (K23), and one that agreed had no heal time. "Every group" passed
with a group unscored.

## Cause

Any outage that outlasted a heal left the verdict to its own heal, which need not come. Agreement waited for every
target. The expectation saw only groups with scores.

## Fix

A fault restarts the bound, for the graph of the running nodes. Agreement does not wait for a node that stays down. An
unscored group is inconclusive. A heal is still not judged if the run ends before its bound, since nothing was promised
by then.

## Cost

None.

## Attempts that failed

None.
