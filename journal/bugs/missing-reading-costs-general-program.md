# An encoder that is not finite for a frame of zeros has no general program

- State: fixed; no release had it
- Rank: 3
- Scripts: `encoder_loses_program --kind x_unit_tr`, `encoder_loses_program --kind x_log_gelu`
- Found by: an independent model that tested the serving programs
- Tests: `tests/model/test_pass_audit.py::test_encoder_that_is_not_finite_for_the_zeros_of_a_missing_reading_gets_a_general_program`, `tests/model/test_pass_audit.py::test_program_raises_if_its_result_depends_on_the_gelu_of_infinity`

## How it showed

A transformer divided each frame by its peak. With the trainer paused, a request had no answer in 30 s. Before [the operators were compared](program-operators-differ.md), it was answered at once.

## Cause

An encoder gets zeros for a missing reading, and the model discards that row's result. Attention raised for the row's NaN, so the check of the general program failed.

## Fix

Attention accepts a head whose values are all NaN. PyTorch gave NaN for it with each mask, and with 1 to 1,100 tokens.

A GELU raised for `inf`, which a logarithm without an epsilon can give it. PyTorch's result is `inf` or NaN, depending on its backend, and an operator does not know which rows are discarded.
A program that meets this value now runs once with each result. It answers if the two runs agree, as they do for a discarded row. Otherwise the trainer answers.

## Cost

The further test of attention runs only for non-finite values. A request that gives a GELU `inf` takes up to three passes.
