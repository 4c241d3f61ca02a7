# The exported model differed from the node, or could not be written

- State: fixed
- Rank: 2
- Promises: P29, P148
- Scripts: `export_differs_on_missing_clouds`, `export_rejects_served_lengths`, `export_fails_for_common_encoders`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_answer_paths.py::test_export_answers_like_the_node_for_any_length_and_for_missing_points`, `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

The file gave other scores for points with one NaN, and raised for an empty cloud or one longer than a slice. `len(x)` and a
GRU over a variable length could not be exported.

## Cause

The node marks missing points while it parses a request, outside the model. `torch.export` ties sizes to its example's in
those three cases.

## Fix

The exported graph marks missing points itself. While tracing, `len` returns a symbolic size, recurrent layers become loops,
and slices assume no length. TorchScript submodules are traced as constants. Variable lengths rely on private settings of
PyTorch, which are used from 2.13, the only version tested.

## Attempts

`backed_size_oblivious` for all models added guards that refuse one row. Replacing the built-in `len` everywhere broke the
tracing of loops.
