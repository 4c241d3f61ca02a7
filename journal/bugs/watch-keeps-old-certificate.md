# `status --watch` calls a node down after its certificate is renewed

- State: fixed
- Rank: 3
- Promises: P134, P159, P160
- Scripts: `fleet_watch_keeps_old_certificate`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_fleet_status_refuses_the_certificate_of_a_revoked_node`

## How it showed

The node stayed `down` until the command was restarted. The fix that pinned certificates had introduced this.

## Cause

The TLS context was cached by path.

## Fix

Each poll reads the node's certificate.

## Cost

None.

## Attempts that failed

None.
