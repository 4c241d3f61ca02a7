# An adapter or encoder that works in place changed the node's own readings

- State: fixed
- Rank: 1
- Promises: P29, P101, P104
- Scripts: `in_place_encoder_corrupts_fp32_answers`, `in_place_adapter_runs_twice`, `permuting_adapter_fails_every_prediction`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

With `x /= 100`, the same rows got other beams as FP32 than as FP64. After the default adapter with `axes`, `view` failed in
every prediction.

## Cause

A cast to the same dtype returns its input, so user code got the tensor that the code head read later, and the code head ran
the adapter again. Serving passed on strided tensors.

## Fix

Adapters and encoders get contiguous copies of their inputs. A user's encoder gets copies of its weights too:
`weight.view(-1)` had failed on the flat vector's strided views. The code head takes the adapter's result.

## Cost

One copy of each input, and one of the weights for each thread of a user's encoder.
