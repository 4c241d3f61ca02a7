# A program counts a negative index from the end, where PyTorch raises

- State: fixed
- Rank: 3
- Scripts: `program_wraps_negative_index`
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/model/test_pass_audit.py::test_program_refuses_a_negative_index`

## How it showed

A row got 200 with a table's last entry alone, and 500 in a batch of 20.

## Cause

`index_select` and `gather` used NumPy's functions, which accept negative indices.

## Fix

They, `index_copy` and `embedding` raise, so the trainer reports PyTorch's error.

## Cost

One comparison for each such operator.
