# Wrong addresses that split the mesh are not reverted

- State: open: Published addresses that are wrong, split the mesh and leave each node a link stay applied; publish the correction through one node of each part.
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_wrong_addresses_that_split_the_mesh_are_reverted`

## Cause

A trial ends once any link is up, and `publish` sees only the ids of the links. Requiring every link would revert each change beside a node that is down.
