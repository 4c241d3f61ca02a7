# enroll undoes a revocation

- State: fixed
- Rank: 2
- Promises: P136
- Scripts: `concurrent_enroll_loses_revocation`, `lost_registry_undoes_revocation`, `older_registry_revokes_wrong_key`
- Found by: an independent model that tested security, and one that tested the other testers' leads
- Tests: `tests/cli/test_credentials.py::test_concurrent_enrolment_is_refused`, `tests/cli/test_credentials.py::test_lost_or_restored_registry_forgets_no_revocation`, `tests/cli/test_credentials.py::test_lost_registry_and_key_do_not_readmit_a_revoked_node`

## How it showed

Of two concurrent revocations one was lost, and all were after `registry.toml` was lost.

## Cause

There was no lock, and the registry was the only source of revoked keys.

## Fix

`enroll` locks the fleet directory. It takes the union of the registry, `revocations.json` and the nodes' `fleet.toml`,
and takes current keys from the identity files. If a key cannot be known, it refuses.

## Cost

None.

## Attempts that failed

The identity files alone did not suffice, since the operator may move them away. `enrolled-cells.toml` records the keys too.
