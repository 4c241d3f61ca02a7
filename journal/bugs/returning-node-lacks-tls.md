# A node that returns to a TLS fleet serves plain HTTP

- State: fixed
- Rank: 3
- Promises: P134
- Scripts: `reissued_node_lacks_tls`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_node_that_was_retired_when_tls_began_gets_a_certificate_on_its_return`

## How it showed

A node that was revoked, or not in the inventory, during `enroll --tls` got no certificate when it returned.

## Cause

Only a node without a `node.toml` counted as new, and a retired node keeps that file.

## Fix

A node that the registry lists as retired counts as new too.

## Cost

None.

## Attempts that failed

None.
