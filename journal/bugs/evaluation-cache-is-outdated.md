# An encoder that derives tensors from its weights in evaluation mode served outdated ones

- State: fixed
- Rank: 2
- Promises: P29, P104
- Scripts: `evaluation_cache_keeps_initial_weights`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

A cache that `train()` clears, or a low-rank update that `eval()` merges, scored 73 to 77 in place of 87 to 95.

## Cause

A serving module got new weights while it stayed in evaluation mode, and all copies shared the memory of frozen parameters.

## Fix

A user's module is in training mode while its weights are replaced. Layers that override `train` have their own parameters in
each copy.
