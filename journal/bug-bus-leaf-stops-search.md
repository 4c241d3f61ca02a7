# A bus's second node without candidates counts as stationary

- State: fixed
- Rank: 3
- Promises: P18, P126
- Scripts: `bus_leaf_stops_search`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py::test_group_with_a_wired_pair_of_moving_nodes_keeps_searching`

## How it showed

A [group of buses with full slots](bug-bus-group-never-rejoins.md) did not link to a returning rooftop.

## Cause

Every peer without candidates counted as the root 0, also one that travels with a bus.

## Fix

Only an announced root counts. A node without candidates announces it to its guests alone.

## Cost

A stationary node with candidates keeps searching, with up to 4% of its budget, until a candidate leads to a node
without any.

## Attempts that failed

None.
