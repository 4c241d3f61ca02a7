# A change soon after a reboot opens no rollout

- State: fixed
- Rank: 2
- Promises: P139
- Scripts: `change_after_reboot_skips_rollout`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_documented_changes.py::test_change_during_the_catch_up_of_a_trained_node_opens_a_rollout`

## How it showed

The node answered 503 for 25 rounds, and then scored 66 in place of 85.

## Cause

A provisional encoder becomes EMPTY at an outdated start, and that state was read as "never trained".

## Fix

Each commit records whether its model serves, and whether any on that disk has. Only a disk that has never served
retains nothing.
