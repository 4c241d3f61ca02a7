# A row got another answer alone than in a batch

- State: fixed
- Rank: 1
- Promises: P29, P104
- Scripts: `squeeze_changes_one_row_answers`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

With `squeeze()` before the last layer, one-row requests had other scores.

## Cause

Each pass decided from the shape of the last layer's input whether the kernel heads get its sketch or zeros.

## Fix

The prototype decides once. It also probes a batch of one row; if that fails or differs, predictions pass the encoder the row
twice.

## Cost

Such an encoder computes two rows for a one-row request.
