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

The tests first used `cpu:0`, which takes the GPU's code path with the CPU's kernels. Its deltas differed from the usual ones by 40%. We guessed that rounding errors grow in the steps.
In fact the check of the moved module drew random numbers, and so changed the sensors' dropout.

## An emulated device

`cpu:0` cannot show a tensor that was left on the wrong device. The tests now use `meta` tensors whose values are kept on the CPU (`tests/model/emulated_device.py`).
As on a GPU, an operation on tensors of both devices fails, and so does a conversion to NumPy. It found three faults, each of which now has a test:

| fault | effect on a GPU |
| --- | --- |
| The search for a failing sample passed a device's gradient to NumPy. | One bad sample excluded all rows of its batch from training. |
| The check for changed constants inspected the CPU's copy of the encoder. | Steps on an undeclared, changing buffer were sent to the other holders. |
| The two devices' outputs had to agree within 0.1%. | An encoder with half precision or autocast was refused. The limit is now 2%. |

With those fixes, the 17 [architectures](architectures.md) take two rounds there. Their updates are within 2% of the CPU's, apart from 16% for the one whose autocast applies only on the CPU.
A tensor subclass did not work as the emulation, since an assignment to `.data` does not move its values. Nor did a backend in Python, whose backward pass asks for a real accelerator.

## Results

It has not run on a real GPU yet: none was available, in repeated attempts on four days. `tests/model/test_device.py` and `benchmarks/device_training.py` are ready for one.
The benchmark has run with two CPU nodes at 32 px. `compute.thread_count` has not been timed.
The emulation shows nothing of CUDA's own kernels, such as cuDNN's recurrent layers, nor of its memory or speed.
