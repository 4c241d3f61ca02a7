# A revoked node's token and certificate stay valid after a reissue

- State: fixed
- Rank: 1
- Promises: P136
- Scripts: `reissue_keeps_stolen_token`, `revoked_certificate_stays_trusted`
- Found by: an independent model that tested security, and one that tested the other testers' leads
- Tests: `tests/cli/test_credentials.py::test_reissue_replaces_the_token_and_names_the_nodes_that_shared_it`, `tests/cli/test_credentials.py::test_fleet_status_refuses_the_certificate_of_a_revoked_node`

## How it showed

The old token exported the replacement's samples, and `status --fleet` trusted the old certificate.

## Cause

`enroll` wrote a token only if there was none. `status --fleet` trusted everything under `ca.crt`.

## Fix

A reissue deletes the token and the certificate before it replaces the key, and names the nodes that share the token.
`status --fleet` trusts only each node's current certificate. Other clients that trust `ca.crt` have no revocation list.

## Cost

None.

## Attempts that failed

None.
