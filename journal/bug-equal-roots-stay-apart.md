# Buses with a wired peer do not rejoin through a node that has candidates

- State: open: Buses that have filled their slots with each other, one of them with a wired peer without `candidates`, rejoin only through a node that has no `candidates`.
- Rank: 3
- Promises: P18, P126
- Scripts: `equal_roots_keep_buses_detached`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py::test_group_links_to_a_wired_node_that_has_a_fallback_candidate`

## How it showed

Three buses, one with a wired second node, returned to a wired pole that lists a fallback candidate. The logs stayed
forked.

## Cause

Both sides have a peer without candidates, and so [the root 1](bug-bus-leaf-stops-search.md). A bus replaces a link only
for a lower root.

## Fix

None yet. A node would have to tell its peers whether it has further ones.

## Cost

None.

## Attempts that failed

Ignoring such peers kept more groups apart.
