# A revocation whose write fails gets an error, but applies

- State: given up: A revocation that gets 503 or 507 is enforced and spread all the same, and stored once the disk allows.
- Rank: 3
- Promises: P74
- Scripts: none
- Found by: an independent model that tested the fixes for full disks
- Tests: `tests/runtime/test_full_disk_errors.py::test_revocation_that_gets_an_error_changes_nothing`

## How it showed

After status 507, the node refused the key and spread the revocation, as 0.3.0 does.

## Cause

It is enforced before it is stored, and each commit repeats the write.

## Fix

None. The manual now states this exception.

## Cost

None.

## Attempts that failed

None was built. Storing it first would make a node with a full disk accept a stolen key.
