# A node whose peer list was emptied reports being in sync

- State: fixed
- Rank: 3
- Promises: P32
- Scripts: `empty_peer_list_reports_in_sync`
- Found by: an independent model that tested recorded fleets
- Tests: `tests/node/test_detached_node.py::test_node_whose_peer_list_was_emptied_is_not_in_sync`

## How it showed

After `PUT /v1/peers` with an empty list, `encoders_in_sync` stayed true on a fork of the fleet's log.

## Cause

A node without expected links counts as standalone.

## Fix

The peers of `node.toml` count too, so such a node is cut off rather than standalone. `test_node_whose_peers_are_removed_is_in_sync_on_its_own`
required the opposite of P32. Its replacement requires that the node continues its log, and reports being out of sync.

## Cost

With an empty or restored disk, such a node waits for the readiness timeout. To make a node standalone, remove its peers from `node.toml`.

## Attempts that failed

None.
