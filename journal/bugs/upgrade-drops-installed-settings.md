# After an upgrade, an unedited `publish` removes a node's own settings

- State: fixed
- Rank: 2
- Scripts: `upgrade_drops_settings_of_installed_file`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_node_keys.py::test_node_of_an_earlier_release_keeps_its_own_files_keys_until_they_are_published`

## How it showed

A node had a larger `sample_limit_bytes` only in the file on its machine. After the upgrade and a `publish`, it kept 4,809 of 8,510 acknowledged samples. No release had this bug.

## Cause

A manifest removed each key that the fleet directory's file lacked. Release 0.5.0 had replaced only the keys that changed there.

## Fix

`enroll` marks the baseline of each new node with `has_all_keys`, and only those nodes, and those that a manifest already has, are in `node_groups`. Any other gets the keys that a command has seen change.

## Cost

For a node of an earlier release, a key that was added, installed and deleted with no command in between stays, as it did there. The fleet directory cannot distinguish that from an edit on the machine. Publishing another value ends it.
