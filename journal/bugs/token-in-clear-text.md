# Commands send a token in clear text, or to another host

- State: fixed
- Rank: 1
- Promises: P134, P135, P159
- Scripts: `token_sent_without_tls`, `added_node_lacks_tls`, `fleet_status_polls_localhost`
- Found by: an independent model that tested security, and one that tested the other testers' leads
- Tests: `tests/runtime/test_admission.py::test_client_with_a_certificate_never_uses_plain_http`, `tests/cli/test_credentials.py::test_node_that_joins_a_tls_fleet_gets_a_certificate`, `tests/cli/test_credentials.py::test_fleet_status_polls_a_node_only_at_its_own_address`

## How it showed

`status --ca-file` and `--url http://...` sent the token unencrypted. A node that was added to a TLS fleet served plain
HTTP. `status --fleet` sent a token to localhost.

## Cause

Each fell back to an unsafe default: `http`, no TLS without the option, and `localhost` for an unknown address.

## Fix

A client with a certificate uses only HTTPS. A new node of a TLS fleet gets a certificate. The poller also knows
candidates' and the inventory's addresses, and sends nothing without one.

## Cost

None.

## Attempts that failed

None.
