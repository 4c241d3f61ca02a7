# A new node on a retired node's machine runs that node's keys

- State: fixed
- Rank: 2
- Scripts: `new_node_runs_other_nodes_manifest_keys`
- Found by: an independent model that tested the guards
- Tests: `tests/control/test_node_keys.py::test_new_node_on_a_retired_nodes_machine_ignores_that_overlay`, `tests/control/test_node_keys.py::test_start_replaces_an_earlier_releases_overlay_of_another_node`, `tests/control/test_node_keys.py::test_keys_that_an_earlier_release_has_skipped_get_one_trial`

## How it showed

The node ran with `encoder.privacy = "off"` and the other node's peers, and never linked.

## Cause

An overlay did not record its node.

## Fix

It has `node_id`, and another node ignores it. A start builds an earlier release's overlay again for its own id.

## Cost

The new node runs its own files until a neighbour sends it the manifest.
