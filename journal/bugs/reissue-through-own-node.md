# `publish` through a node whose key was reissued reaches no other

- State: fixed
- Rank: 3
- Scripts: `reissue_through_own_node_is_lost`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_commands.py::test_node_that_runs_with_a_reissued_key_is_no_entry_point`

## How it showed

The command exited with 0, and the manifest stayed on that node.

## Cause

The registry had the new key, so the node passed the check. The revocation of its running key then ended its links.

## Fix

`GET /v1/manifest` reports the node's key, and the commands refuse a revoked one before they send anything.

## Cost

One more request in a fleet with revoked keys. A node of release 0.5.0 does not report its key.
