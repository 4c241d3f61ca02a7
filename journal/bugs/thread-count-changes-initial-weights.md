# The initial weights depend on `compute.thread_count`

- State: fixed
- Rank: 2
- Scripts: `thread_count_splits_encoder`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_constants.py::test_initial_weights_do_not_depend_on_the_thread_count`

## How it showed

With `nn.init.orthogonal_` and 2 threads on one of two holders, both reported a dispute, and their encoders disagreed by 0.055.

## Cause

The factory ran with the node's thread count, on which the last bits of a QR decomposition depend.

## Fix

`EncoderSource.guard_build` uses one thread.

## Cost

A factory's arithmetic can still differ between CPUs or BLAS libraries.
