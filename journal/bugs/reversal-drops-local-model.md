# Undoing a rollout replaces a `local` model with the worse `shared` one

- State: fixed
- Rank: 1
- Promises: P142
- Scripts: `reversal_drops_local_model`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_documented_changes.py::test_reversal_resumes_local_after_the_rollout_has_preferred_shared`

## How it showed

Accuracy fell from 88 to 37 when the earlier definition was restored.

## Cause

An undone rollout counted as promoted, whatever the trained candidate was by then.

## Fix

The start continues the trained candidate from RETAINED: its source, heads and sheaf, and for `local` its weights. A
blend resumes as a blend. Any other undone rollout ends only if its gain is not significantly negative. The script now
gives 87.9 and 89.1.
