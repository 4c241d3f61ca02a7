# Stored models depend on the path and the presence of a weights file

- State: fixed
- Rank: 2
- Promises: P145, P150
- Scripts: `moved_directory_breaks_pin`, `pin_fails_after_rollout_cleanup`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_stored_models.py::test_pin_outlives_its_weights_file`, `tests/runtime/test_stored_models.py::test_pin_moves_with_the_node_directory`

## How it showed

After a move of the directory, or the removal of the earlier file, a pinned node answered 503.

## Cause

A stored definition names the file by its absolute path, and only the file has the frozen parameters.

## Fix

A start copies each needed file into the data directory under its encoder's digest, and deletes the copies that no model
needs. Without a copy, the file is also looked for beside `identity_file`.

## Cost

One more copy of each weights file.
