# A failed `publish` or `rollout` command changes what the next one does

- State: fixed
- Rank: 2
- Scripts: `failed_rollout_command_takes_effect`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_commands.py::test_failed_end_of_a_canary_can_be_repeated`, `tests/control/test_commands.py::test_promotion_spreads_no_canary_whose_publication_failed`, `tests/control/test_commands.py::test_abort_withdraws_a_canary_that_only_another_node_has_received`

## How it showed

After a broken connection, `rollout promote` spread a canary that no node had run, and a failed `rollout abort` could not be repeated.

## Cause

`published.manifest` was written before the request, and the next command built on it.

## Fix

A signed manifest is `unconfirmed.manifest` until the node has answered. The next command skips its version, builds only on a confirmed manifest, and withdraws the encoders that it may have spread. `promote` needs a node that shows the canary. The script and its variant pass.

## Cost

A failed command uses up a version. `promote` is refused through a node that lacks the canary.
