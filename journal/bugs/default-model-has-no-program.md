# The built-in model fails its program check

- State: fixed
- Rank: 2
- Scripts: `default_model_has_no_program`
- Found by: an independent model that tested serving
- Tests: `tests/model/test_program_coverage.py::test_kernel_head_that_float32_rounds_too_coarsely_has_a_program`

## How it showed

With 10,000 samples, 4 of 30 rounds had no program, and a pin made that permanent.

## Cause

In 15 such models, the program's features agreed with PyTorch's to 1e-7, and its outputs to 2e-5 to 9e-5, against a tolerance
of 1e-4. The magnitudes of a kernel head's coefficients summed to 250 to 590, for outputs near 1. That amplifies the float32
rounding of each Gaussian, in the program and in PyTorch alike.

## Fix

The check and the trainer's answers compute the Gaussian part in float64. If the float32 program fails against that, a second
one in float64 is recorded and checked, and serves in that round. The tolerance is unchanged, and so are training and exports.

## Cost

The float64 program runs its kernel heads in NumPy. In the first five rounds of six nodes with 10,000 samples, all 30 models had
a program, and 8 needed that one. It took 270 to 340 us of CPU for a row, against 100 to 160, on a busy machine.
