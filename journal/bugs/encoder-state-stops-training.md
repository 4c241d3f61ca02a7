# An infinite buffer or a reentrant checkpoint stops training, and a sparse buffer is refused

- State: fixed
- Rank: 3
- Promises: P104
- Scripts: `sparse_constant_made_dense_stops_upgrade`, `backward_enters_global_constant`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`, `tests/model/test_answer_paths.py::test_encoder_with_unusual_tensors_trains_in_every_round`

## How it showed

With a running minimum that starts at infinity, or with `use_reentrant=True`, the encoder failed on every sample, and
the node served its initial weights.

## Cause

The buffer was part of the shared vector. Gradients came from `autograd.grad`, which such a checkpoint refuses. Sparse
tensors cannot be compared.

## Fix

From `format_version = 4`, a buffer that is not finite keeps its initial value. Gradients come from `backward`. Sparse
buffers are made dense.

## Cost

A sparse buffer takes the memory of a dense one.

## Attempts that failed

Making sparse attributes dense too stopped encoders that read their `indices`. Without `retain_graph`, a global constant
with a graph failed from the second pass on.
