# In a large fleet, an `enroll` that is corrected at once blocks every later `publish`

- State: fixed
- Rank: 3
- Scripts: `corrected_inventory_blocks_publish`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_node_keys.py::test_manifest_at_its_limit_omits_only_the_keys_that_the_nodes_have_without_it`

## How it showed

12,000 nodes were enrolled with a wrong port, and then with the right one. Each later manifest had 445 kB, and was refused. So was one that gave a task to 12,000 nodes with long ids.

## Cause

A key that has ever had another value is listed under the node's id, since the node may have been installed with that. Release 0.5.0 reads only that list, so it also repeats the changed keys of the groups.

## Fix

A manifest above the limit omits such entries, one key at a time, and `publish` warns of it. No entry goes that has replaced a node's first value in an earlier manifest.

## Cost

At that size, a node that was installed between the two enrolments keeps the wrong links, and a node of release 0.5.0 keeps its own value of a group's key.
Links that really change still accumulate up to the limit ([control-plane.md](../control-plane.md)).
