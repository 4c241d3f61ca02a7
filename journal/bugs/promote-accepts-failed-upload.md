# `rollout promote` accepts a canary whose upload has failed

- State: fixed
- Rank: 2
- Scripts: `promote_accepts_failed_upload`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_commands.py::test_canary_whose_upload_has_failed_is_not_promoted`

## How it showed

After an interrupted `publish --group`, the promotion exited with 0, all holders stayed `pending`, and the failed command was refused.

## Cause

The manifest is confirmed before its files are uploaded, and the promotion did not look at their progress.

## Fix

`promote` is refused while its node lacks blocks of a file that only the canary has.

## Cost

A promotion through a distant node must wait for that node's transfer.
