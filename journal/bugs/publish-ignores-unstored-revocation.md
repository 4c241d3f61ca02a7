# `publish` does not say that its node has not stored the revocations

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_control_client.py::test_revocations_that_the_node_has_not_stored_are_reported`

## How it showed

In a unit test, the client took an answer with `is_durable: false` for a success. A node without a link would forget such a revocation at its restart.

## Cause

`post_revocations` ignored the answer's body.

## Fix

It prints a warning. The node enforces and spreads the revocation, and stores it once its disk allows, as the manual says.

## Cost

None. A node without a link that restarts before its disk has room can still forget it.

## Attempts that failed

Failing the command refused every `publish` through a node with a full disk, which 0.5.0 accepts, and broke the reproduction `reload_drops_unstored_revocation`.
