# A reload repeats a deletion, which removes acknowledged samples

- State: fixed
- Rank: 1
- Scripts: `reload_repeats_deletion_and_loses_samples`
- Found by: an independent model that tested request histories
- Tests: `tests/runtime/test_reload.py::test_deletion_is_not_repeated`

## How it showed

A `DELETE ?all=true` waited for its erasure while the node reloaded. About 70 samples that were acknowledged after the
deletion were lost.

## Cause

The trainer marked every 503 of a replaced driver for a repetition, also one that followed the durable deletion.

## Fix

Only `NodeStoppingError` is repeated. It is raised before a request's first write, or by a request whose repetition
has no second effect: a manifest, a file's blocks, or a revert order, which its signed round identifies. An erasure
continues under the next driver, and its failure reaches the client.

## Cost

None.
