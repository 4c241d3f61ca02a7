# A node with 6,000 revoked keys does not start

- State: fixed
- Rank: 2
- Scripts: `many_revoked_keys_prevent_start`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_model_repository.py::test_mailbox_holds_a_message_of_any_size`

## How it showed

The node exited with "Message too long".

## Cause

Each publication had the whole configuration in one datagram of at most about 200,000 bytes.

## Fix

A publication omits the revoked keys. A message of over 64 KiB, as from long task arguments, goes in a file in memory.

## Cost

None.
