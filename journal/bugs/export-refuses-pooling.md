# `export` refuses a pooling over a variable length

- State: fixed
- Rank: 3
- Scripts: `export_refuses_pooling_over_variable_length`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/model/test_exported_sizes.py::test_pooling_over_the_whole_length_is_exported_with_keyword_arguments`, `tests/model/test_exported_sizes.py::test_export_accepts_a_length_that_a_pooling_reduces_to_one`

## How it showed

`avg_pool1d(features, kernel_size=features.shape[-1])` failed the export. With a pooling of 2 before a GRU, the file refused lengths 2 and 3.

## Cause

The replacement of a global pooling read only positional arguments. PyTorch's guard on a stride, `max(1, length // 2) != 1`, stayed in the file.

## Fix

The replacement takes keyword arguments and sequences, and the export removes that guard. The first fix missed its form `16 * (length // 2) != 16`, which the script's `--variant gru` has.

## Cost

Such an export needs PyTorch 2.13.
