# A retired node that still runs returns to its installed settings

- State: fixed
- Rank: 2
- Scripts: `retired_node_loses_published_keys`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_node_keys.py::test_retired_node_keeps_its_published_keys`

## How it showed

The node applied the manifest that retired it, returned to `evict_oldest`, and evicted 3,701 acknowledged samples.

## Cause

That manifest had no entry for it.

## Fix

A retired or revoked node keeps its entry.

## Cost

The manifest keeps those bytes.
