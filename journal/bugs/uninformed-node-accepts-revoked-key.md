# A node that was down accepts a revoked key until it hears of the revocation (K17)

- State: a limit, stated in docs/guarantees.md: A node that was down during a revocation, or whose whole machine was restored, accepts the key until it hears an informed neighbour, unless its `fleet.toml` is current.
- Rank: 2
- Promises: P127, P136
- Scripts: none
- Found by: the journal
- Tests: `tests/mesh/test_revocation.py::test_node_cannot_tell_that_it_missed_a_revocation_and_enforces_it_with_its_first_informed_neighbour`

## How it shows

A node returns while it reaches only the revoked node, and links to it.

## Why no fix is possible

Its disk and all that it receives are the same as if nothing had been revoked. In that case the two nodes must link, since a cut-off part of the mesh
keeps training. Telling the cases apart needs a recent statement of the authority, and the mesh has no server. journal/revocation.md has the options.
