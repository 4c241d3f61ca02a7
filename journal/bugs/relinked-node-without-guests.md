# A node without guest links misses the manifest that moves its links

- State: fixed
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_plane.py::test_manifest_reaches_a_relinked_peer_that_accepts_no_guests`

## How it showed

A node with `max_guest_links = 0` whose links all moved while it was down stayed isolated.

## Cause

A manifest travels only over links, and the node's new neighbours are guests until it has applied that manifest.

## Fix

A signed flag marks the link request of a node that lists the receiver as a peer, under a manifest that lists it in return. The receiver has one slot for such a guest. A bus's request has no flag.
The slot [expires](removed-peer-returns-as-guest.md).

## Cost

The header's last free flag. The receiver cannot verify the flag before it has the manifest, so any certified node can claim that one slot. A receiver of release 0.5.0 ignores the flag.
