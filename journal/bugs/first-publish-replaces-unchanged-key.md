# The first `publish` after an upgrade replaces a key that nobody has changed

- State: fixed
- Rank: 2
- Scripts: `first_publish_replaces_unchanged_key`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_node_keys.py::test_upgraded_node_without_a_baseline_keeps_its_own_value_until_the_directory_changes`, `tests/control/test_node_keys.py::test_first_manifest_without_a_baseline_adds_the_values_that_a_nodes_own_file_lacks`

## How it showed

A node of 0.4.0 had a larger `sample_limit_bytes` on its machine than in the fleet directory. After `upgrade` and `publish` it evicted 2,093 of 3,010 samples.

## Cause

Such a node had no baseline, so every key of the directory's file but its sensors, tasks and links counted as changed.

## Fix

`upgrade` records the present file as the baseline of each node that has none. Without `upgrade`, the first command records the file's values as unverified.
The manifest has those as `default_keys`, which apply only where the node's own file has no value, and `publish` warns of that. A key's next edit replaces the node's value.

## Cost

An edit from before the first command does not replace a value of the node's own file, and after `upgrade` it adds none either. No rule can do better: if the directory has X and the machine Y,
either X was installed and then edited on the machine, or Y was installed and then edited in the directory. The files are the same in both cases, so the node keeps what it runs.
For the same reason, a key that was deleted only on the machine returns without `upgrade`. A node of release 0.5.0 skips `default_keys`.
