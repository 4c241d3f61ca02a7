# An encoder that divides by a trainable scale gets normalised readings

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: none
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/model/test_declarations.py::test_encoder_that_converts_its_input_is_recognised`

## How it showed

Pixels that were divided by a trainable 250 reached the first layer with a deviation of 0.004.

## Cause

The [search for the first operand](encoder-gets-wrong-input-scale.md) ended at any trainable factor, so it did not see the division.

## Fix

Steps have a fixed norm, so they cannot undo a parameter of magnitude 8 or more. Such an offset or factor counts as frozen.
A large divisor that derives from a small parameter gets normalised readings with a gain. The choice now always uses the initial weights.

A lone node's newest model and its linear head after 40 simulated rounds, on one seed:

| first operation, all trainable | before | after |
| --- | --- | --- |
| `x / 250` | 64, 15 | 78, 47 |
| `(x - 128) / 40` | 50, 15 | 85, 80 |
| `x / exp(5.5)` | 84, 78 | 85, 82 |
| `x * 0.004` | 86, 83 | 86, 83 |

## Attempts that failed

Continuing the search past every trainable factor took another encoder from 85 to 55. Raw readings for the third row gave 80 and 56.
