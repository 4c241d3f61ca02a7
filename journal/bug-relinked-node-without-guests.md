# A node without guest links misses the manifest that moves its links

- State: open: A node with `max_guest_links = 0` whose links all move while it is down stays isolated until its files are copied.
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_plane.py::test_manifest_reaches_a_relinked_peer_that_accepts_no_guests`

## Cause

A manifest travels only over links, and the node's new neighbours are guests until it has applied that manifest.
