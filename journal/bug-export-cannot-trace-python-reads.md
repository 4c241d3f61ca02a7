# `export` writes no file for an encoder that reads a size or a value in Python

- State: open: `export` fails with an error for an encoder that `torch.export` cannot trace, such as one with `int(x.shape[0])` or a branch on a tensor's values.
- Rank: 3
- Promises: P148
- Scripts: `export_refuses_common_idioms`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_that_reads_a_size_or_a_value_in_python_is_exported`

## How it showed

`export` exited with status 2 for writes to `weight.data`, for `max_pool1d(x, x.size(2))` on a variable length, and for
`int(x.shape[0])`.

## Cause

A graph has one code path, and `int` ties a size to the example's.

## Fix

The first two now export: a real pass applies the weight constraints before tracing, and the pooling becomes a reduction. The
others remain. No fix was tried for them: shadowing `int`, as is done for `len`, would break `isinstance(x, int)` in the
user's file.
