# An encoder with frozen layers trains without its mask, and serves with it

- State: fixed
- Rank: 1
- Promises: P104, P112
- Scripts: `frozen_layers_lose_zero_padding_mask`, `frozen_cache_misses_tolist`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_frozen.py::test_resumed_pass_equals_the_whole_pass_for_values_that_no_probe_has`

## How it showed

With the mask `x != 0`, answers scored 27 to 67 in place of 96, while `held_out_score` was 78.

## Cause

The cache behind frozen layers replaced the readings with NaN if a probe then gave equal outputs. The probe had no
zeros, and NaN is not 0 either.

## Fix

A tensor is replaced only if no operator carries its values to the outputs or to Python code. There is no cache if zero
padding changes the shapes that the frozen layers return.

## Cost

Such encoders cache their readings too. With a variable length they get no cache, and run their frozen layers in every
step.

## Attempts that failed

The first fix missed `tolist` and `numpy`, which run no operator.
