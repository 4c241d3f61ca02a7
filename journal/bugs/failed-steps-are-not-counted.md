# Training steps fail without a counter

- State: fixed
- Rank: 3
- Scripts: `late_padding_mask_stops_training_silently`
- Found by: an independent model that tested the known bugs
- Tests: `tests/model/test_failures.py::test_steps_that_fail_on_padding_are_counted`

## How it showed

An encoder that masks NaN padding after its first layer has NaN gradients. Its steps were skipped with one line in the log.

## Cause

Failures were counted by reading, and a single reading has no padding.

## Fix

The counter `failed_steps` has every skipped step, and the log names the padding as the likely cause. Such an encoder still does not train on padded batches.

## Cost

None: it adds a counter and a log line.
