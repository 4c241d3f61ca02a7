# A frozen parameter that only large batches or late steps change is not stored

- State: fixed
- Rank: 2
- Promises: P29, P37, P104
- Scripts: `frozen_state_needs_larger_batch`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_moving_averages.py::test_later_training_does_not_change_a_stored_model`

## Resolution

`buffers` declares such state. An undeclared change is undone and logged after each series of steps. See [the manifest](../encoder-manifest.md).

## How it showed

An encoder initialised such a parameter from its first batch of 8 or more rows. The node served 95, and `evaluate` gave
57.

## Cause

[The probe](frozen-parameter-state-is-lost.md) has three passes of a few rows, and all copies share the memory of a
parameter that it misses.

## Fix

None. With a buffer in its place, all paths agree.

## Cost

None.

## Attempts that failed

Four versions of the probe each left such a case. Resetting all frozen parameters whenever weights are bound would make
the answers consistent, but would copy a frozen backbone at every step. That was not built.
