# A node that was down accepts a revoked key until it hears of the revocation (K17)

- State: given up: A node that was down during a revocation, or whose whole machine was restored, accepts the key until it hears an informed neighbour, unless its `fleet.toml` is current.
- Rank: 2
- Promises: P127, P136
- Scripts: none
- Found by: the journal
- Tests: `tests/mesh/test_open_link_bugs.py::test_node_that_was_down_during_a_revocation_refuses_the_key`

## How it shows

A node returns while it reaches only the revoked node, and links to it.

## Why no fix is possible

Its disk and all that it receives are the same as if nothing had been revoked. In that case the two nodes must link, since a cut-off part of the mesh
keeps training. Telling the cases apart needs a recent statement of the authority, and the mesh has no server. journal/revocation.md has the options.
