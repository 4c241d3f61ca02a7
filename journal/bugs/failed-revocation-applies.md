# A revocation whose write fails gets an error, but applies

- State: fixed
- Rank: 3
- Promises: P74
- Scripts: none
- Found by: an independent model that tested the fixes for full disks
- Tests: `tests/runtime/test_full_disk_errors.py::test_revocation_that_cannot_be_stored_is_accepted_and_stored_later`

## How it showed

After status 507, the node refused the key and spread the revocation, as 0.3.0 does.

## Cause

It is enforced before it is stored, and each commit repeats the write.

## Fix

The behaviour was right, and the answer wrong. Storing first would make a node with a full disk accept a stolen key. The answer is now
202 with `is_durable: false`.
