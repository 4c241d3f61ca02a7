# With `inf` in `arguments`, every start after a publication fails

- State: fixed
- Rank: 2
- Scripts: `infinite_argument_prevents_restart`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_node_keys.py::test_infinite_argument_outlasts_a_restart`, `tests/control/test_node_keys.py::test_start_restores_an_infinite_argument_that_an_earlier_release_has_lost`, `tests/control/test_node_keys.py::test_start_writes_a_damaged_weights_file_again`

## How it showed

The trial passed, and then five of five starts exited with 2.

## Cause

msgspec writes `inf` and `nan` to JSON as null.

## Fix

`state.json`, `baselines.json` and `GET /v1/manifest/revision` use the standard `json`. A start builds an earlier release's overlay again from the stored manifest, and rewrites a damaged weights file from its blocks.

## Cost

Each start reads the node's published weights files and their blocks.
