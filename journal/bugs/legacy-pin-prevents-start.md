# An unusable pin of release 0.2.0 prevents the start after the upgrade

- State: fixed
- Rank: 2
- Promises: P152
- Scripts: `upgrade_with_unusable_pin_cannot_start`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_stored_models.py::test_unusable_pin_of_an_earlier_release_refuses_predictions_until_it_is_removed`

## How it showed

The node exited with status 2 at every start.

## Cause

The pin of `pinned.model` was applied as a new request, which must be usable, and which a failed commit drops.

## Fix

The file becomes the checkpoint's pin before the conversion, so it is handled as any stored pin and stays pending until
a commit succeeds.
