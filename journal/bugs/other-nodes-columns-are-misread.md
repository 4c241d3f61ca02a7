# Another node's numbered sensor is read as the node's own

- State: fixed
- Rank: 3
- Scripts: `numbered_sensor_of_other_node_is_misread`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_sample_columns.py::test_columns_of_another_nodes_numbered_sensor_are_skipped`

## How it showed

On a node with `radar`, the columns `radar1_0` to `radar1_3` were stored as `radar`, and a file with both sensors was refused.

## Cause

`ArraySpecification._find_name` knew only the node's own names.

## Fix

A heading that starts with a longer name of the fleet is skipped, with the usual note.

## Cost

A node's own column whose heading starts with such a name is skipped too, and needs another heading.
