# Training on a GPU

## Problem

A ResNet-18 takes about 11 GFLOP to train on one frame of 224 px. One core therefore needs several rounds for one series of local steps.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What moves | The normalisation, the passes, the preconditioner and the steps' vectors | Only the passes: each step would copy 45 MB both ways, and a new CNN's preconditioner would stay on one core. |
| The vectors' type | NumPy on the CPU and tensors elsewhere, through their common operators | Tensors everywhere: every seeded result on the CPU would change. |
| Sizing | The counted cost over a fixed ratio of 40, with the same deadlines | Timing the device at the start: batch sizes would differ between boots. |
| TF32 | Off | On: the heads would be fitted on other embeddings than the CPU serves. |
| Predictions | The CPU | The GPU: the serving process has no PyTorch. |

The rejected options were not built, so they have no measurements. The ratio of 40 is reasoned for an embedded GPU of 2 TFLOP/s.

`cpu:0` takes the GPU's code path with the CPU's kernels, so the tests cover it on any machine. Its deltas are within 4e-6 of the usual ones after 10 steps. They first
differed by 40%. We guessed that rounding errors grow in the steps. In fact the check of the moved module drew random numbers, and so changed the sensors' dropout.

## Results

It has not run on a real GPU yet: none was available, also in repeated attempts over two hours and on two earlier days. `tests/model/test_device.py` and `benchmarks/device_training.py` are ready for one.
The benchmark has run with two CPU nodes at 32 px. `compute.thread_count` has not been timed.
`cpu:0` cannot show a tensor that was left on the wrong device.
