# An encoder with a trainable complex or float64 layer never serves

- State: fixed
- Rank: 3
- Promises: P104
- Scripts: `complex_and_double_layers_never_serve`, `factorized_layer_ignores_dtype`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`, `tests/model/test_answer_paths.py::test_encoder_with_unusual_tensors_trains_in_every_round`

## How it showed

`enroll` accepted it, and it then failed on every sample.

## Cause

Every parameter was replaced with float32 values.

## Fix

A slot keeps its tensor's dtype. A complex tensor is shared as its real and imaginary parts.

## Cost

None.

## Attempts that failed

The first fix missed the factorised layer of a CNN. Such an encoder is now not factorised.
