# A link that is added, installed and removed by hand stays in force

- State: fixed for fleets whose keys and links compress to 16 KiB; open for larger ones, and for any key of a node that release 0.5.0 has enrolled
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_node_keys.py::test_link_with_which_a_node_was_installed_can_be_removed`, whose case of a large fleet is expected to fail

## How it showed

A link was added to `nodes/ID/node.toml`, installed, and deleted again with no `enroll` or `publish` in between. The node kept it under every manifest.

## Cause

A manifest had only the links that a command had seen change.

## Fix

The manifest has all links of the nodes in its groups, while they fit in `MAX_LINK_BYTES`.

## Cost

A manifest grows by up to 16 KiB. It replaces links that were edited only on a node's machine, and links that were copied there after it.
All links of 12,000 nodes would exceed the manifest's limit. For a node of release 0.5.0, see bug-upgrade-drops-installed-settings.md.
