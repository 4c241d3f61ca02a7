# A node whose link moves while it is down stays isolated

- State: fixed
- Rank: 2
- Scripts: `relinked_node_never_gets_manifest`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_plane.py::test_manifest_reaches_a_peer_that_only_the_manifest_links_to_the_node`, `tests/control/test_plane.py::test_peer_that_the_manifest_does_not_link_to_the_node_stays_unlinked`

## How it showed

The node refused its new neighbour as `unknown_peer`, and stayed on version 0.

## Cause

A manifest travelled only over a link that both ends list.

## Fix

A node sends link requests to a peer that has been silent for 3 rounds, if its manifest has changed that peer's links to include it. The peer accepts it as a guest. Requests to every silent peer would have relinked each retired node. The script and its variant pass.

## Cost

One further datagram per round to such a peer. A node with `max_guest_links = 0` accepts no request, and needs its files copied.
