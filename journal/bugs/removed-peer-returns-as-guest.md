# A removed peer stays linked to a node that accepts no guests

- State: fixed
- Rank: 3
- Scripts: `removed_peer_returns_as_guest`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_plane.py::test_peer_that_the_operator_has_removed_does_not_relink_to_a_node_without_guests`, `tests/control/test_plane.py::test_relinking_guest_of_a_node_without_guests_stays_only_while_the_manifest_lists_it`

## How it showed

A node had `max_guest_links = 0`. A peer that `PUT /v1/peers` had removed linked again as a guest, and stayed. So did one that was retired while it was down.

## Cause

The slot for a [relinking guest](relinked-node-without-guests.md) depended only on the guest's manifest, and had no end.

## Fix

A configured peer that `PUT /v1/peers` has removed gets no such slot. Any other guest loses it after 12 rounds. By then it has the node's manifest, and asks again only if that lists it.

## Cost

A retired node is linked once more, for 12 rounds. A weights file that comes over such a link pauses for a link timeout every 12 rounds.
