# A node with a small budget rejects a new weights file

- State: fixed
- Rank: 2
- Scripts: `weights_manifest_exceeds_budget`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_publish.py::test_node_whose_budget_lacks_room_for_the_replaced_log_applies_a_weights_manifest`

## How it showed

With `budget_bytes` 5% above the minimum of `enroll`, `publish` accepted another weights file, and both nodes rejected the manifest for their budget.

## Cause

A node [relays the replaced log](weights-transfer-splits-encoder.md) while the file spreads, and the check of the budget counted both logs.

## Fix

A node whose budget or uplink cannot carry both logs applies the manifest without the replaced one.

## Cost

Holders that such a node connects fork while they wait for the file.
