# A moving average in a parameter without gradients is neither stored nor kept apart

- State: fixed
- Rank: 2
- Promises: P29, P37, P104, P148, P149
- Scripts: `frozen_parameter_state_is_lost`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_moving_averages.py::test_later_training_does_not_change_a_stored_model`

## How it showed

One pinned model served 90, but scored 46 to 76 in `evaluate` and after a restart.

## Cause

Only buffers were probed for changes, and all copies of an encoder share the memory of its frozen parameters.

## Fix

A parameter without gradients that a training pass changes becomes a buffer.

## Cost

It changes the layout, so it [needs `format_version = 4`](bug-existing-fleet-keeps-old-rules.md).

## Attempts that failed

None.
