# An encoder's threshold in physical units is applied to normalised readings

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `thresholds_and_tokens_get_normalised`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_declarations.py::test_encoder_that_converts_its_input_is_recognised`, `tests/model/test_required_declarations.py::test_ambiguous_encoder_is_refused`

## Resolution

Such an encoder is refused until it declares `normalization`. See [the manifest](../encoder-manifest.md).

## How it showed

A point encoder that masks the returns within 2.5 m scored 31 in place of 85, also under 0.3.0.

## Cause

The choice between raw and normalised readings does not examine comparisons with a constant.

## Fix

None. The manual says that an encoder gets normalised readings, so `x.norm() > 2.5` may mean metres or deviations, and
both are valid encoders with the same code. Raw readings for the first would ruin the second.

## Cost

None.

## Attempts that failed

None was built. Only training on both could tell them apart.
