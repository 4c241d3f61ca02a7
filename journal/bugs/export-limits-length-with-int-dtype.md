# An export refuses long readings if its encoder uses `int` as a dtype

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: none
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_exported_branches.py::test_export_with_int_as_a_conversion_and_as_a_dtype_takes_long_readings`

## How it showed

With both `int(length // 64)` and `.to(int)` in an encoder, the exported file raised an error for readings of 64 points
or more.

## Cause

PyTorch did not take the symbolic replacement of `int` as a dtype. The second trace, without it, fixed the quotient.

## Fix

The replacement turns into `int` when it is passed to PyTorch.

## Cost

None.

## Attempts that failed

None.
