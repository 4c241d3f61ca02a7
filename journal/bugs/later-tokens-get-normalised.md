# Token ids are normalised if another branch has the first layer

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `thresholds_and_tokens_get_normalised`, `flag_embedding_selects_raw_degrees`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_declarations.py::test_encoder_that_converts_its_input_is_recognised`, `tests/model/test_required_declarations.py::test_ambiguous_encoder_is_refused`

## Resolution

Such an encoder is refused until it declares `normalization` or `raw_columns`. See [the manifest](../encoder-manifest.md).

## How it showed

An encoder with a batch normalisation of two columns, and then an embedding of a clamped cell id, scored 13 in place of
100, also under 0.3.0.

## Cause

Only the first operand is examined, and the clamp hides the invalid ids.

## Fix

None. A sensor is normalised as a whole, and here its columns need different treatment.

## Cost

None.

## Attempts that failed

Raw readings for every encoder with such a lookup fixed this case. But degrees beside an embedded flag then scored 57 in
place of 97, so it was undone.
