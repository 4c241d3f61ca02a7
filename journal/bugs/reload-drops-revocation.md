# A reload forgets a revocation that the disk refused

- State: fixed
- Rank: 2
- Scripts: `reload_drops_unstored_revocation`
- Found by: an independent model that tested the guards
- Tests: `tests/runtime/test_reload.py::test_revocation_that_the_disk_refused_is_kept_and_stored_later`

## How it showed

With a full data volume, a revocation got 202. After the next reload, the revoked key linked again.

## Cause

A new driver read revocations only from the two files, and the failure of the first file skipped the second.

## Fix

A node takes its predecessor's revocations, and stores them once the disk allows. Both copies are always attempted.

## Cost

If both copies fail, a kill of the trainer still loses the revocation, as `is_durable: false` says.
