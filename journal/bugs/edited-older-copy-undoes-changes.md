# `publish` from an edited older copy undoes later changes

- State: fixed
- Rank: 2
- Scripts: `edited_older_copy_undoes_changes`, `edit_of_recreated_node_file_undoes_settings`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_node_keys.py::test_edited_older_copy_of_the_directory_undoes_no_setting_of_the_fleet`, `tests/control/test_node_keys.py::test_edited_older_copy_of_a_nodes_file_keeps_both_changes`, `tests/control/test_node_keys.py::test_abort_from_an_older_copy_of_the_directory_leaves_it_older`, `tests/control/test_node_keys.py::test_edit_of_a_recreated_file_keeps_the_other_published_settings`

## How it showed

A copy from before a larger `sample_limit_bytes` got another setting, and was published with exit status 0. A node kept 4,809 of 8,510 samples.

## Cause

`publish` compared whole revisions and whole keys, so any edit hid that the rest was older.

## Fix

`fleet/merging.py` merges each value of the file, of the directory's manifest and of the latest one. A node's file gets the result, and a `fleet.toml` that differs from it is refused. A `rollout` command from an older copy keeps that copy's manifest as `base.manifest`, so that the next `publish` still sees it.

A `node.toml` that `enroll` had written again got back only whole keys, so one new setting in it removed the published ones, and the node kept 4,809 of 8,010 samples. Such a file now gets each published value that it lacks, at any depth. The second script keeps 8,010.

## Cost

Removing a value from a file that `enroll` has written again takes a second `publish`.

A list, such as `peers`, is one value. If both sides have changed it, the file wins.
