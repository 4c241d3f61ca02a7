# `export` writes no file for an encoder that leaves PyTorch, or loops on a value

- State: given up: `export` fails with an error for an encoder that calls NumPy or `float` on its readings, loops on their values, looks up indices after a branch on them, packs its sequences, or has a sparse attribute.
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

None. It would need a compiler from arbitrary Python and NumPy to those operators.

## Cost

None.

## Attempts that failed

Tracing every path, as for [branches](bug-export-cannot-trace-python-reads.md), does not end for such a loop.

A branch on `float(tensor)` or `torch.equal` fails too, as does a lookup after a branch.

A recurrent layer on the result of `pack_padded_sequence` loops on the lengths. `torch.export` fails for that module by itself too.

`scatter_add_` counts as a lookup.

A sparse tensor that is no buffer fails as well, as in 0.3.0.

With a variable length, a Python loop over the points and an assignment through a mask of the points fail with an error
too.
