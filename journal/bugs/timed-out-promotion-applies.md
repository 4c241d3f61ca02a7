# A promotion times out in the client, and applies later

- State: fixed
- Rank: 3
- Promises: P144
- Scripts: `timed_out_promotion_applies`, `slow_pin_fails_in_nodejs_fetch`
- Found by: an independent model that tested changes and upgrades
- Tests: `tests/runtime/test_abandoned_promotion.py`

## How it showed

With rounds of 10 s, `NodeClient(url, token).finish_rollout()` raised after 30 s, and the node was promoted 40 s later.

## Cause

Since [an earlier fix](promotion-leaves-rollout-open.md), a promotion waits for the catch-up. Only a client with a `node.toml`
extended its timeout for that, and the route never checked whether the client was still there.

## Fix

A waiting pin, unpin or promotion sends `100 Continue` every 15 s, as a deletion does. A promotion whose client has disconnected by
the end of the catch-up is not applied. The script's call now returns after 75 s.

## Cost

None was measured. A client that disconnects after the catch-up, in the round before the commit, is still promoted.

Interim responses to every client made a slow pin fail in the `fetch` of Node.js. They now need a header, which the
Python client sends.
