# Buses with a wired peer do not rejoin through a node that has candidates

- State: fixed
- Rank: 3
- Promises: P18, P126
- Scripts: `equal_roots_keep_buses_detached`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py::test_group_links_to_a_wired_node_that_has_a_fallback_candidate`

## How it showed

Three buses, one with a wired second node, returned to a wired pole that lists a fallback candidate. The logs stayed
forked.

## Cause

Both sides have a peer without candidates, and so [the root 1](bus-leaf-stops-search.md). A bus replaces a link only
for a lower root.

## Fix

`is_mobile` in `node.toml` says whether a node moves. It is enough that the pole, its wired peer or the bus's second node declares it. Without any
declaration the two cases still cannot be told apart, so the manual says where to set it.

## Cost

None.

## Attempts that failed

- Ignoring such peers kept more groups apart.
- Giving each such peer its own low number, from a hash of its id, joined the group for 8 of 10 sets of ids. But for 2 of 10, a bus
  that was linked to the pole then left it for a detached bus, which none did before.
