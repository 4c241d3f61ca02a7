# An encoder that divides by a trainable scale gets normalised readings

- State: open: An encoder that divides its readings by a large trainable parameter gets them normalised and barely learns; freeze that parameter.
- Rank: 2
- Promises: P100, P104
- Scripts: none
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/data/test_encoder_inputs.py::test_trainable_scale_leaves_the_readings_at_unit_range`

## How it showed

Pixels that were divided by a trainable 250 reached the first layer with a deviation of 0.004. On one seed, the linear head on such an
encoder scored 11 after 15 rounds, against 53 with a frozen scale. The kernel heads kept the served score at 98 in both cases, on
readings of 24 values. Format version 3 gives the same scores.

## Cause

The [search for the first operand](bug-encoder-gets-wrong-input-scale.md) ends at a trainable factor, so it does not see the division.

## Attempts that failed

Continuing the search past a trainable factor took another encoder from 85 to 55.
