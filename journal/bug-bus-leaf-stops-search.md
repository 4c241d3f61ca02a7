# A bus's second node without candidates counts as stationary

- State: open: Buses that have filled their slots with each other stop searching if one has a wired peer without `candidates`; give that node candidates too.
- Rank: 3
- Promises: P18, P126
- Scripts: `bus_leaf_stops_search`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py::test_group_with_a_wired_pair_of_moving_nodes_keeps_searching`

## How it showed

A [group of buses with full slots](bug-bus-group-never-rejoins.md) did not link to a returning rooftop.

## Cause

Every node without candidates has the root 0, also one that travels with a bus.

## Fix

None has been tried. A node could count as stationary only if it hosts a guest, or has a peer without candidates.

## Cost

None.

## Attempts that failed

None.
