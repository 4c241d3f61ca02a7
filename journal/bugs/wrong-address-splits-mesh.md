# Wrong addresses that split the mesh are not reverted

- State: fixed
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_wrong_addresses_that_split_the_mesh_are_reverted`, `tests/control/test_publish.py::test_correct_new_addresses_are_applied_also_beside_a_node_that_is_down`, `tests/control/test_node_keys.py::test_trial_requires_the_readdressed_peers_that_the_node_reaches`, `tests/control/test_publish.py::test_only_link_between_two_parts_stays_until_the_one_that_replaces_it_works`, `tests/control/test_notices.py`

## How it showed

In a line of four, the middle nodes got wrong addresses for each other, and both applied them. So did all nodes when a link with wrong addresses replaced the middle one.

## Cause

A trial ended once any link was up, and `publish` sees only the ids of the links.

## Fix

If a manifest changes the address of a peer that the node reaches at its present one, that peer must answer a probe at the new address. A link that is up would not show that: the nodes reload at
different times, so each follows the other's datagrams, and the mesh splits only when both next restart. A peer that is down, or that the node only follows, is not required.

If a revert does not bring all those links back, the peers have moved, and the next trial requires none. Otherwise one node that rejects a new port would keep its neighbours from the rest.

For each removed link, the manifest has a shortest path between its ends. An end of a link on that path that has not seen it up after 6 rounds raises a notice (`control/notices.py`).
While a node hears that, it links to its removed peers too. Each end stores that it has seen the link up, so a later outage restores nothing.

## Cost

A node reverts once if a readdressed peer stops, or applies its new port more than 12 rounds later. It also reverts an address that works in only one direction, until the peer has moved or the address is corrected.

The two parts are apart until the notice. One notice covers all removals of a manifest, so a node on one path that is down keeps them all, also where another path works. A notice takes up to 20 bytes of each hello.
A manifest has its last 8 removals and [the pending ones](kept-link-ends-too-early.md). Nodes of release 0.5.0 pass on no notice. Links to a retired node, and those that only candidates replace, are not kept.

## Designs that were rejected

Reverting the trial at the new link's ends. Those need not be the removed link's ends, and a node that is down or not yet installed would block a correct manifest.
