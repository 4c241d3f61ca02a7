# `export` and `evaluate` use a model that the node does not serve

- State: fixed
- Rank: 2
- Promises: P29, P148
- Scripts: `export_writes_untrained_model`
- Found by: an independent model that followed up leads
- Tests: `tests/runtime/test_serving_state.py::test_model_of_a_node_that_is_catching_up_is_not_exported`

## How it showed

During a catch-up both used heads on the initial encoder.

## Cause

A commit did not say whether its model serves.

## Fix

It does now, and both commands fail unless it serves.

## Cost

A node that was stopped during its catch-up must run again before it can be exported.
