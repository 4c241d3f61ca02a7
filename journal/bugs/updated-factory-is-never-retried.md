# A factory that is added to an imported module is never found

- State: fixed
- Rank: 3
- Scripts: `updated_factory_is_never_retried`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/tasks/test_factory_names.py`

## How it showed

The node rejected the manifest until a restart, which `detail` did not ask for.

## Cause

The name was resolved in the module of `sys.modules`.

## Fix

`resolve_factory` imports the module again if it lacks the name and its file has changed. That creates a second module, since `importlib.reload` would change the globals of the running encoders. Otherwise the error asks for a restart.

## Cost

The module's top-level code runs again, and both copies stay in memory until a restart.
