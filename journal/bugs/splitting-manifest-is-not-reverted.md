# A manifest that splits the mesh stays applied

- State: fixed
- Rank: 2
- Scripts: `splitting_manifest_is_not_reverted`
- Found by: known from the manual's limits
- Tests: `tests/control/test_commands.py::test_change_that_splits_the_mesh_is_refused_unless_it_is_allowed`, `tests/control/test_commands.py::test_moved_link_and_retired_leaf_split_nothing`

## How it showed

In a line of four, the middle link was deleted. All nodes applied that, and the correction reached two.

## Cause

A trial ends once any link is up, and `publish` did not look at the graph.

## Fix

`publish` refuses links that separate two nodes which the previous manifest connects. `--allow-split` overrides that.

## Cost

A wrong address cannot be seen in the graph. The nodes revert it (wrong-address-splits-mesh.md).
