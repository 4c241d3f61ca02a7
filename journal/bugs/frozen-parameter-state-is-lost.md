# A moving average in a parameter without gradients is neither stored nor kept apart

- State: fixed
- Rank: 1
- Promises: P29, P37, P104, P148, P149
- Scripts: `frozen_parameter_state_is_lost`, `momentum_encoder_state_is_lost`, `averaged_weights_are_lost_or_stop`, `frozen_running_maximum_is_lost`, `constrained_backbone_becomes_shared`, `first_batch_initialization_is_lost`, `first_batch_codebook_is_lost`, `momentum_warmup_state_is_lost`, `frozen_weight_deviation_is_lost`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_moving_averages.py::test_later_training_does_not_change_a_stored_model`

## How it showed

One pinned model served 90, but scored 46 to 76 in `evaluate` and after a restart.

## Cause

Only buffers were probed for changes, and all copies of an encoder share the memory of its frozen parameters.

## Fix

A parameter without gradients is treated as a buffer if it differs between one training pass and three others. Those passes have
changed trainable parameters, and one has large readings. A change that only a later step makes is still missed.

## Cost

It changes the layout, so it [needs `format_version = 4`](existing-fleet-keeps-old-rules.md).

## Attempts that failed

Converting it into a buffer removed it from `parameters()`, over which a momentum encoder iterates. A pass with the initial parameters
missed such an encoder's copy, which then scored 13 after a restart, in place of 86. A single pass also missed a running
maximum, and shared a frozen layer that has a weight constraint. Ignoring the first pass missed an initialisation from the first batch.
