# The recorded program gave other answers than the module, and passed its check

- State: fixed
- Rank: 1
- Promises: P29, P73, P104
- Scripts: `program_leaks_previous_request`, `program_kernels_give_wrong_answers`, `torchscript_encoder_fails_from_tenth_request`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_program_safety.py`, `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

With `level += 0.2 * (step - level)` in an encoder, an answer depended on the previous request. A negative `pad` or
transposed filters gave another class. With a TorchScript submodule, requests got 500 from the tenth on.

## Cause

The recorder restored a constant just before its first write, although an earlier step had read it. The padding kernel took
negative widths, and the convolution kept a copy of strided filters. The check compared one request's predictions with an
absolute tolerance of 1e-4, which a saturated softmax or a small unit always meets. Describing a TorchScript module raised
`TypeError`.

## Fix

- A pass is refused if it writes to the module's tensors, overwrites values that an earlier step read and no step restores,
  or has an operator that is not known to be pure. TorchScript gets no program. PyTorch then answers.
- Those two kernels leave such arguments to PyTorch. The unused rows of a chunk hold the request's own row.
- The check runs six varied rows in consecutive chunks. It compares the fused features and the head outputs too, each
  relative to its own magnitude.

## Cost

A second module pass at each check. [Requests per second](requests-share-rows.md#cost) were measured for both fixes
together.

## Attempts

The check's test fails on the earlier code with a wrong answer. The recorder's tests use its new signature, so they cannot
run there; the scripts show those cases. With beam scores, the earlier check did reject all three encoders.
