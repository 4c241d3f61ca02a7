# Restoring a backup from before the first link renews a spent privacy budget

- State: fixed
- Rank: 2
- Scripts: `restore_renews_privacy_budget`
- Found by: an independent model that tested guards
- Tests: `tests/sync/log/test_privacy_durability.py::test_restore_of_a_private_log_does_not_renew_the_budget`

## How it showed

A node with 40 samples spent its budget, was restored, and sent 16 more updates.

## Cause

The backup's log was private. The `Holder` that replaces such a log started without any record, and so without the account.

## Fix

The new holder gets the old one's account.

## Cost

None.
