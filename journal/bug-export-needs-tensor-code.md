# `export` writes no file for an encoder that leaves PyTorch, or loops on a value

- State: given up: `export` fails with an error for an encoder that calls NumPy on its readings, loops on their values, packs its sequences, or reads a sparse tensor's indices.
- Rank: 3
- Promises: P148
- Scripts: `export_fails_for_converted_conditions`, `exported_untaken_branch_raises`, `exported_scatter_add_raises`, `export_refuses_sparse_attribute`, `exported_max_pool_takes_only_length_8`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_exported_branches.py::test_encoder_with_a_loop_on_values_is_exported`, `tests/model/test_exported_branches.py::test_encoder_with_packed_sequences_is_exported`

## How it showed

`export` exits with status 2 and the cause. The node itself answers.

## Cause

A file that loads without the source can hold only PyTorch operators.

## Fix

A complete one would need a compiler from arbitrary Python and NumPy to those operators. These parts are fixed:

- `float` and `int` of a tensor stay symbolic, and `torch.equal` and `allclose` are branches.
- A lookup or a `scatter_add_` after a branch gets the index 0 on a path that is not taken, in place of a refusal.
- A sparse attribute is made dense. An encoder that reads its `indices` still fails.

## Cost

None.

## Attempts that failed

Tracing every path, as for [branches](bug-export-cannot-trace-python-reads.md), does not end for such a loop.

A recurrent layer on the result of `pack_padded_sequence` loops on the lengths. `torch.export` fails for that module by itself too.

With a variable length, a Python loop over the points and an assignment through a mask of the points fail with an error
too.
