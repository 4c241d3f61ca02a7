# A key that is added to `revoked_keys` and published stays valid

- State: fixed
- Rank: 2
- Scripts: `publish_ignores_revoked_keys`
- Found by: an independent model that tested the guards
- Tests: `tests/control/test_commands.py::test_key_in_revoked_keys_is_revoked_whether_or_not_the_manifest_is_valid`

## How it showed

`publish` exited with 0, and the link stayed up.

## Cause

The revision omits `revoked_keys`, and only `enroll` signed them.

## Fix

`publish` and `rollout` sign and send all revocations first, so that no refusal of the manifest leaves a key valid.

## Cost

One more request in each command of a fleet with revoked keys. A key is revoked even if the manifest is then refused.
