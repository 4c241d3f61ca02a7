# `publish` succeeds although its node has not stored the revocations

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_control_client.py::test_revocations_that_the_node_has_not_stored_are_an_error`

## How it showed

In a unit test, the client took an answer with `is_durable: false` for a success. A node without a link would forget such a revocation at its restart.

## Cause

`post_revocations` ignored the answer's body.

## Fix

It raises an error, so `publish` and `rollout` exit with 1 before they sign anything.

## Cost

Through a node with a full disk, no command succeeds while a revocation is unstored. Any other node does.
