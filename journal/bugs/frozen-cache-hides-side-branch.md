# A zero-initialised branch from a hook in frozen layers never trains

- State: fixed
- Rank: 2
- Promises: P104
- Scripts: `frozen_cache_skips_zero_initialised_branch`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_frozen_side_branch.py`

## How it showed

Such an encoder scored 56, and 72 without the hook. 0.3.0 has this too.

## Cause

A pass from cached features skips the hook. The check of that pass used the initial weights, at which the branch adds
nothing.

## Fix

The check also runs with perturbed weights.

## Cost

Such an encoder has no cache.

## Attempts that failed

None.
