# A node whose peer list was emptied reports being in sync

- State: open: after `PUT /v1/peers` with an empty list, a node without links answers with `encoders_in_sync` true.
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

None yet.

## Cost

None.

## Attempts that failed

Counting the peers of `node.toml` in `_has_peers` fixes it, but
`test_node_whose_peers_are_removed_is_in_sync_on_its_own` specifies the opposite. The fix was undone until that test has
had an independent review.
