# Buses with a wired peer do not rejoin through a node that has candidates

- State: given up: Buses that have filled their slots with each other, one of them with a wired peer without `candidates`, rejoin only through a node that has no `candidates`.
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

None. A pole with a fallback candidate and a wired peer is configured exactly like a bus with a second node, so a node would need
a setting that says whether it moves.

## Cost

None.

## Attempts that failed

- Ignoring such peers kept more groups apart.
- Giving each such peer its own low number, from a hash of its id, joined the group for 8 of 10 sets of ids. But for 2 of 10, a bus
  that was linked to the pole then left it for a detached bus, which none did before.
