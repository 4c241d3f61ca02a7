# Buses that list each other leave a later one without a link

- State: fixed
- Rank: 2
- Promises: P59, P126
- Scripts: `mutual_candidates_isolate_node`
- Found by: an independent model that tested the mesh
- Tests: `tests/mesh/test_liveness.py::test_late_bus_joins_buses_that_list_each_other`, `tests/mesh/test_liveness.py::test_two_groups_of_buses_that_list_each_other_join_after_a_partition`

## How it showed

The fifth of five buses never linked, although the others had all their guest slots free. Two groups of four never joined after a partition.

## Cause

A link to a listed candidate took a candidate slot, whichever end had requested it. Four buses thus filled each other's three slots,
and then neither searched nor answered.

## Fix

Only the links that a node requested count against `max_candidate_links`. It accepts a candidate's request while it has fewer discovered
links than the sum of both limits. If both ends request a link at once, it counts for the smaller id.

In 90 random runs, 3 to 12 buses went through partitions, restarts and loss. With a limit of 2 or 3 they always ended connected. With a limit of 1, nine runs
ended in separate groups, since a bus stops searching once it has its link.

## Cost

Buses that list each other hold up to seven links in place of three, within the limit that the budget sets.

## What failed

Counting a link as incoming wherever the peer had requested it. Eight buses that started together then filled all seven slots of each, and a ninth
stayed alone.
