# Threads overwrote each other's activations in a hook's global table

- State: fixed
- Rank: 3
- Promises: P104
- Scripts: `global_hook_table_fails_requests`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_global_hook_state.py`

## How it showed

With a forward hook that writes to a module-level dictionary, a few requests in a thousand failed.

## Cause

Each thread has its own module, but all share the globals.

## Fix

If a hook names a global dictionary or list, the forward passes of that encoder take a lock. Other global state is not
detected.

## Cost

With such an encoder, a request may wait for one forward pass of the training.
