# A program's operators ignore options, and differ from PyTorch's on special values

- State: fixed
- Rank: 1
- Scripts: `program_attention_differs_on_empty_frame`, `program_ignores_pooling_options`
- Found by: an independent model that tested the runtime
- Tests: `tests/model/test_operators.py`

## How it showed

Attention without any key gave NaN where PyTorch gives 0: 60 of 60 answers had another class. With `divisor_override` in a rarely selected branch, 54 of 120 answers differed.
In-process, so did `sign` of NaN, an integer remainder by 0, `atan2` of a negative zero, and `index_copy` with unsorted indices.

## Cause

The translations accepted arguments that they did not read, and relied on the check, whose six rows select no rare branch and have no special values. Nothing compared
the operators one by one.

## Fix

- A translation names each argument that it accepts. Any other raises for all values, and so fails the check. So does a result of another shape.
- A result that no step computes, such as the indices of a pooling layer, may not be read.
- Operands are converted to the dtype in which PyTorch computes, since NumPy promotes by other rules and computes `sin` of a byte in float16.
- Each operator is compared with PyTorch in six dtypes, on NaN, infinities and signed zeros. A test fails if an operator or one of its arguments has no case.

A sweep over PyTorch's own operator samples (`op_db`), with about 16,800 recorded calls, also led to fixes of `remainder`, `cumsum`, `log1p`, `gelu` and integer `addmv`.

## Cost

`rsqrt`, and `lerp` with a tensor as its weight, run in NumPy instead of C. An installation from source must rebuild the executor.

Differences remain where PyTorch's own result depends on the CPU or the backend: which of two zeros a maximum returns, and infinite weights in a convolution or a normalisation.
The native `exp` gives 0 below -86.
