# Over 400 kbps, `publish` never uploads a weights file

- State: fixed
- Rank: 3
- Scripts: `slow_link_weights_upload_never_succeeds`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_control_client.py`

## How it showed

Each attempt failed after 30 s, and stored no block.

## Cause

A request had 2,048 blocks, which is 2.3 MB.

## Fix

It has 128, which arrive in time down to 40 kbps.

## Cost

16 times as many requests, each with a sync on the node.
