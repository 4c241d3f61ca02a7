# A pooling layer with `ceil_mode` has no program, even if all its windows are whole

- State: fixed; no release had it
- Rank: 3
- Scripts: `encoder_loses_program`
- Found by: an independent model that tested the serving programs
- Tests: `tests/model/test_operators.py::test_operator_agrees_with_pytorch`

## How it showed

A CNN had `nn.MaxPool2d(2, 2, ceil_mode=True)` on 16 x 16 images. With the trainer paused, a request had no answer in 30 s. Before [the operators were compared](program-operators-differ.md), it was answered at once.

## Cause

The translation refused the option, which changes nothing unless it adds a partial window.

## Fix

That refusal is removed. A partial window changes the result's shape, which each operation already verifies.

## Cost

None: a layer with a partial window had no program before either.
