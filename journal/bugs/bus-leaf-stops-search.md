# A bus's second node without candidates counts as stationary

- State: fixed
- Rank: 3
- Promises: P18, P126
- Scripts: `bus_leaf_stops_search`, `fallback_candidates_hide_stationary_mesh`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py::test_group_with_a_wired_pair_of_moving_nodes_keeps_searching`, `tests/mesh/test_detached_groups.py::test_group_links_to_a_wired_node_that_has_a_fallback_candidate`

## How it showed

A [group of buses with full slots](bus-group-never-rejoins.md) did not link to a returning rooftop.

## Cause

Every peer without candidates counted as the root 0, also one that travels with a bus.

## Fix

Such a peer counts as the root 1: below every bus, but above a node that offers a link and has no candidates.

## Cost

A stationary node with candidates keeps searching, with up to 4% of its budget, until a candidate leads to a node
without any.

## Attempts that failed

Ignoring such peers hid a wired node with a fallback candidate from a group of buses with a lower hash.
