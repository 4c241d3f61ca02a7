# `export` writes no file for an encoder that leaves PyTorch, or loops on a value

- State: closed as a limit: an encoder must suit the format of `torch.export`.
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
- An assignment through a mask of variable length failed because an operator's check of its own sizes counted as a branch.
- A sparse attribute is made dense. An encoder that reads its `indices` still fails.

## Cost

None.

## Attempts that failed

Tracing every path, as for [branches](export-cannot-trace-python-reads.md), does not end for such a loop.

A recurrent layer on the result of `pack_padded_sequence` loops on the lengths. `torch.export` fails for that module by itself too. [A later attempt](../architectures.md#packed-sequences) succeeded.

With a variable length, a Python loop over the points fails with an error too.

## The limit

A model that wrote none of this accepted [the rest as a limit](../../docs/guarantees.md#what-an-exported-file-cannot-hold), provided that plain `torch.export` fails for each remaining kind.
`tests/model/test_export_requirements.py` checks that. It found the masked assignment, which was then fixed.
