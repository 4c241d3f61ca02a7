# A link that is added, installed and removed by hand stays in force

- State: open: A link that is edited in `nodes/ID/node.toml`, installed and edited back with no `enroll` or `publish` in between stays on the node, as does any other such key of a node that release 0.5.0 has enrolled.
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_node_keys.py::test_link_with_which_a_node_was_installed_can_be_removed`

## Cause

A manifest has room only for the links that have changed, and no command has seen this change.
