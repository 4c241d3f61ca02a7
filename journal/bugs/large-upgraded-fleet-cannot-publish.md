# `is_fleet_large` fills the manifest of an upgraded fleet of 12,000 nodes

- State: fixed
- Rank: 3
- Scripts: `large_upgraded_fleet_cannot_publish`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_node_keys.py::test_files_and_manifests_with_the_obsolete_is_fleet_large_still_open`

## How it showed

After the upgrade's `enroll` of 12,000 nodes with UUIDs, the manifest had 261,797 of 262,144 bytes, and a canary was refused.

## Cause

A node of an earlier release is in no group, since a group replaces all of its keys. So the key was stored under each full id.

## Fix

A manifest that is too large has that key in `partial_groups`, which name a node by 6 bytes and replace no other key. Release 0.6.0 [deleted the key](../entry-size.md), and `partial_groups` with it.

## Cost

A node of 0.5.0 then keeps its own value, and `publish` warns of that. Another key that changes on all such nodes still needs their ids.
