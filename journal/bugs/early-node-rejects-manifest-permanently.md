# A node that applies a manifest before its neighbours rejects it permanently

- State: fixed
- Rank: 2
- Scripts: `early_node_rejects_manifest_permanently`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_publish.py::test_node_that_applies_its_new_link_before_its_neighbours_keeps_the_manifest`

## How it showed

The node reverted twice while its neighbours waited for a factory. When they applied the manifest, it lost its only link.

## Cause

`finalize_rejection` took two reverts that restored a link for proof of a wrong manifest.

## Fix

No rejection is final; the doubling interval suffices. The node's link requests also reach a neighbour that has not applied the manifest, so its first trial passes.

## Cost

A manifest that does cut a node off is tried again after 48, 96... rounds, each time with 12 rounds without links.
