# One holder's other constants stop the nodes that serve

- State: fixed
- Rank: 2
- Scripts: `other_constants_stop_serving_nodes`
- Found by: an independent model that tested manifests
- Tests: `tests/node/test_constants_in_rollout.py::test_promoted_node_serves_its_retained_model_until_its_constants_agree`

## How it showed

A canary node drew other frozen weights than the fleet. After `rollout promote`, its neighbour exited with status 2, and did so again after a restart.
The node behind that neighbour was cut off, and the manifest that undid the change reached neither.

## Cause

The [comparison of constants](constants-change-under-one-digest.md) stopped each node whose encoder was not verified. In a rollout that includes every holder but the first.
The trial had already been accepted, so nothing was reverted.

## Fix

Only a node whose disk has never served stops. Any other keeps that encoder empty, so its rollout stays open and the retained model answers. It logs the error, relays, and applies later manifests.
A start does not compare the stored constants of an empty encoder, so the node starts once it has the fleet's software.

## Cost

With `rollout = "immediate"`, such a node answers 503 until the constants agree.
