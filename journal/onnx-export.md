# Export to ONNX

## Problem

`export` wrote only a `torch.export` program. PyTorch's own converter failed on that file even for the default position MLP, at `prims.signbit`, which the
normalisation's `copysign` decomposes to. A radio's host often has ONNX Runtime and no PyTorch.

## Design

The `.pt2` trace already handles users' idioms, so ONNX starts from it. `model/onnx_export` replaces a few operators, calls `torch.onnx.export`, and
**runs the result in ONNX Runtime before it writes the file**. The check is the design: a missing operator fails loudly, but the worse faults do not.

| fault | how it showed | remedy |
| --- | --- | --- |
| No `signbit`, no `cdist` | An error | Decompositions |
| Attention gives NaN for a query whose keys are all masked, where PyTorch gives zeros | **The check**: 3 of 17 architectures | A decomposition with that rule |
| ONNX Runtime's CPU kernels lack bfloat16, as for `Conv` | The check, on loading | float32 in its place. The 3 architectures with bfloat16 then differ from the node by 0.002 to 0.0045. |
| The optimiser of onnxscript 0.7.2 lost a constant of a fused bound | The check, on loading: one encoder with branches | Only constant folding runs. ONNX Runtime fuses operators when it loads a file. |
| The converter drops assertions, which stand for the paths on which an encoder raises | Reading its source | Their condition turns the outputs to NaN. |
| It drops the guards on sizes, so a branch on a length would take one path | Foreseen, and tested | The check evaluates the guards, and probes both sides of each boundary. |
| ONNX does not define `ReduceMax` on NaN, and a NaN maximum marks a missing reading | Foreseen | `amax` and `amin` propagate NaN explicitly. |
| It unrolls a packed sequence for the traced length | The check | Refused |

Rejected without a measurement:

- **Changing the model's own operators,** such as `copysign`. The C executor and the stored models depend on them, and users' encoders would still need the replacements.
- **float32 inputs by default.** A longitude in float32 has steps of 0.7 m. So the default is float64, and a camera can opt out.
- **One graph for each subset of sensors.** NaN already marks a missing reading in the `.pt2` file.

## Measurements

With PyTorch 2.13, onnxscript 0.7.2 and ONNX Runtime 1.32, on one loaded core. The differences are from the node's predictor, on 50 fresh rows of one seed.

| model | greatest difference | export, s |
| --- | --- | --- |
| Four default sensors, two tasks | 5e-7 | 21 |
| 13 architectures in float32 | 9e-6 | 7 to 19 |
| 4 in half precision | 0.0006 to 0.0045 | 7 to 18 |
| The default CNN on 224 x 224 x 3 uint8, on its 24 training rows | 4e-6 | 26 |

The existing tests of `.pt2` export served as inputs that nothing was tuned on: a wrapper converted each model that they exported. They cover adapters, imputation, mixtures, kernel,
recall and code heads, branches on values, pooling and recurrence over variable lengths. Of 47 tests, 40 converted at once, and two more after the remedies for `cdist` and the optimiser.
Two packed sequences and two random encoders are refused. One test's encoder keeps state from its first trace, so it cannot be traced twice.

## Telemetry and CI

ONNX Runtime 1.32 uploads events by default, on Linux too. By its `Privacy.md`, only `ORT_DISABLE_TELEMETRY=1` before its start prevents all of them. The package's `__init__` sets that, and no other
module imports the library.

The extra adds 133 MB to an installation. CI converts two of the architectures, and the ONNX tests there take about 80 core-seconds. `make release-check` converts the rest.

## Open

- The probes are random, so they are far from the stored samples, where kernel and recall heads add little. The tests compare those heads on real rows, but `export` does not.
- Guards are evaluated up to a size of 65,537, and at four boundaries for each axis.
- No other runtime was tried. TensorRT has no float64, and the normalisation's translations use it whatever the input is.
- The file's latency was not measured.
