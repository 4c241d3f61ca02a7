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

A node without expected links counted as standalone.

## Fix

One whose `node.toml` has peers does not.

## Cost

None.

## Attempts that failed

None.
