# A constant frame gets two answers from an encoder that standardises it

- State: fixed
- Rank: 2
- Scripts: `program_differs_on_constant_frame`, `torch_layers_differ_on_constant_frame`
- Found by: an independent model that tested the runtime
- Tests: `tests/model/test_pass_audit.py::test_encoder_that_amplifies_the_rounding_of_a_constant_frame_gets_no_program`, `tests/model/test_pass_audit.py::test_encoder_of_standard_layers_is_checked_on_constant_frames`

## How it showed

With `(x - x.mean(1)) / (x.std(1) + 1e-8)` and a frame of equal values, 90 of 120 answers differed between a program and PyTorch, 54 in their class.

## Cause

The two means round differently, and the division amplifies that. PyTorch's order of summation depends on the CPU, so a program cannot copy it.

## Fix

If a model has a user's encoder or adapter, its check also runs 12 constant rows of the readings' magnitude, with a tolerance of 1%. Such an encoder fails that, and PyTorch answers.
`std`, `var` and the native layer normalisation now give exactly 0 for equal values, as PyTorch does, so `nn.LayerNorm` keeps its programs.

A first version checked only models with a user's class. With an `nn.Sequential` of a convolution and `nn.GroupNorm(8, 8)`, 57 of 120 answers for constant frames of
12-bit counts still differed, by up to 0.13.

## Cost

The check of such a model runs 18 rows instead of 6, and the encoder above has no program for any frame. That also holds for an epsilon of 1e-5, and for a point cloud that is scaled to the unit sphere with one of 1e-6. A model that is ill-conditioned only for other readings can still
amplify rounding.

PyTorch's own answers for such a frame differ between one row and a batch. In two runs of `program_differs_on_constant_frame`, 18 and 51 of 120 differed by over 0.01, by at most 0.06 and never in their class,
so the script still exits with 1. A request that gets no answer while the trainer is paused shows that no program takes part.
