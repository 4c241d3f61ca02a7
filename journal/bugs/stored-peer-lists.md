# A stored peer list returns after it has ended, or prevents the start

- State: fixed
- Rank: 2
- Promises: P74, P124
- Scripts: `peer_override_returns`, `colliding_peer_ids_crash_loop`, `stored_peers_prevent_start`
- Found by: independent models that tested the operator's tools and security
- Tests: `tests/runtime/test_stored_peers.py`

## How it showed

An ended list cut a node off when `node.toml` was changed back. A list with equal sender tags, or one above a lowered
budget, ended every start.

## Cause

The list was stored before its last check, was trusted at the start, and was never deleted.

## Fix

The route, the start and `enroll` apply one check. A start overwrites a list that has ended or fails it, and uses the
configured peers.

## Cost

A stored list that fails the check is lost, and must be sent again.
