# `publish` from a backup undoes the nodes' keys

- State: fixed
- Rank: 1
- Scripts: `missing_node_directory_undoes_changes`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_node_keys.py::test_directory_without_the_nodes_files_changes_no_key`, `tests/control/test_node_keys.py::test_older_copy_of_the_directory_undoes_no_key_and_no_added_node`, `tests/control/test_node_keys.py::test_older_copy_of_the_directory_does_not_roll_back_an_encoder`, `tests/control/test_commands.py::test_directory_without_its_manifest_signs_nothing_through_a_cut_off_node`

## How it showed

From the documented backup, `publish` exited with 0 and returned a node to its installed limit. It kept 2,404 of 5,510 acknowledged samples.

## Cause

A node without a `node.toml` in the directory lost its entry in the manifest.

## Fix

Such a node, and one that the registry lacks, keeps its entry. An older file gets the keys that the latest manifest has changed since the directory's own.
`enroll` marks a file that it writes again, and `publish` restores its keys. An older `fleet.toml` is refused. The script and its variant keep all 5,510 samples.

## Cost

If a file is lost before any manifest had its keys, that node gets only differences, as before.
