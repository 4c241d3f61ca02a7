# `export` and `evaluate` use a backup's model while the node catches up

- State: fixed
- Rank: 3
- Scripts: `evaluate_accepts_restored_model_in_catch_up`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_backup.py::test_restored_model_is_not_evaluated_while_its_node_catches_up`

## How it showed

`evaluate` exited with 0 while the restored node answered 503.

## Cause

Until the first commit, the checkpoint's serving state is the backup's.

## Fix

The commands compare the checkpoint with `identity.key.state`, and refuse an old copy that a process has locked. A
stopped one can still be evaluated.

## Cost

None.
