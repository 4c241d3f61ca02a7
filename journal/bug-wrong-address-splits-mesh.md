# Wrong addresses that split the mesh are not reverted

- State: fixed for changed addresses; open for a new link that does not work, and replaces the only one between two parts
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_wrong_addresses_that_split_the_mesh_are_reverted`, `tests/control/test_publish.py::test_correct_new_addresses_are_applied_also_beside_a_node_that_is_down`, `tests/control/test_node_keys.py::test_trial_requires_the_readdressed_peers_that_the_node_reaches`
- Expected to fail: `tests/control/test_publish.py::test_dead_link_that_replaces_the_only_one_between_two_parts_is_reverted`

## How it showed

In a line of four, the middle nodes got wrong addresses for each other, and both applied them.

## Cause

A trial ended once any link was up, and `publish` sees only the ids of the links.

## Fix

If a manifest changes the address of a peer that the node reaches at its present one, that peer must answer a probe at the new address. A link that is up would not show that: the nodes reload at
different times, so each follows the other's datagrams, and the mesh splits only when both next restart. A peer that is down, or that the node only follows, is not required.

If a revert does not bring all those links back, the peers have moved, and the next trial requires none. Otherwise one node that rejects a new port would keep its neighbours from the rest.

## Cost

A node reverts once if such a peer stops, or applies its new port more than 12 rounds later. It also reverts an address that works in only one direction, until the peer has moved or the address is corrected.
A new link is not required, since its node may not be installed yet. So one that does not work still splits the mesh if the same manifest removes the link that it replaces.
A revert at one end would not restore that link, since the other end has dropped it too.
