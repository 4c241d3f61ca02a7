# `enroll` with an older inventory undoes published sensors and links

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_node_keys.py::test_older_inventory_undoes_no_published_sensor_and_no_link`

## How it showed

From a restored fleet directory and its inventory, `publish` kept a node's later sensor and link. The next `enroll` and `publish` removed both, and cut off the node that had been added since.

## Cause

`publish` wrote the published values back to `node.toml`, but not to the inventory, so `enroll` replaced them, and that counted as an edit. An edit of one link also replaced the whole list.

## Fix

`publish` records each value that it has written back, with the one before it. `enroll` merges the inventory with those, and names them, until the inventory has them. Sensors, tasks and links merge item by item.

## Cost

To remove such a value, the operator first adds it to the inventory and enrolls.
