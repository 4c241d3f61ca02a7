# The record of removed links makes a change of links too large to publish

- State: fixed
- Rank: 3
- Scripts: `removed_links_block_publish`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_node_keys.py::test_change_of_links_that_fits_only_without_its_removed_links_is_published`

## How it showed

1,500 nodes with UUIDs each got another neighbour. Release 0.5.0 published that in 154 kB. With the [removed links](wrong-address-splits-mesh.md) the manifest had 308 kB, and was refused.

## Cause

To fit, a manifest omitted only the removals of earlier ones.

## Fix

As the last step it omits its own too, and `publish` warns of that.

## Cost

Such a manifest's removed links end at once, as in release 0.5.0.
