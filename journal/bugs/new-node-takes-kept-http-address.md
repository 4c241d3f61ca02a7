# A new node gets the `http_address` that a moved node keeps

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a lead from reading the code
- Tests: `tests/control/test_node_keys.py::test_new_node_cannot_default_to_the_http_address_that_a_moved_node_keeps`

## How it showed

A manifest moved a node to another port, and a new node on the same host took the earlier one. `enroll` gave both files one `http_address`, on which only one node can listen.

## Cause

The default follows the port, and a published port does not move the listener.

## Fix

`enroll` refuses a new node whose default is another node's `http_address` on the same host.

## Cost

Behind one public address, such a node on another machine needs an `http_address` in the inventory. Before the first manifest, `enroll` cannot know that the listener will stay, and does not refuse.
