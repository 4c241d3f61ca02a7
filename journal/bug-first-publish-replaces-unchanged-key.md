# The first `publish` after an upgrade replaces a key that nobody has changed

- State: fixed for a directory that `upgrade` has seen; open otherwise, for which its test has a case that is expected to fail
- Rank: 2
- Scripts: `first_publish_replaces_unchanged_key`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_node_keys.py::test_upgraded_node_without_a_baseline_keeps_its_own_value_until_the_directory_changes`

## How it showed

A node of 0.4.0 had a larger `sample_limit_bytes` on its machine than in the fleet directory. After `upgrade` and `publish` it evicted 2,093 of 3,010 samples.

## Cause

Such a node had no baseline, so every key of the directory's file but its sensors, tasks and links counted as changed.

## Fix

`upgrade` records the present file as the baseline of each node that has none.

## Cost

An edit of that file from before `upgrade` counts as installed, and is not published. Without `upgrade`, the first `publish` cannot distinguish an edit from an old value, and publishes all keys, as 0.5.0 did.
