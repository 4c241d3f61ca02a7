# `local` learns with smaller entries than a node without peers

- State: fixed
- Rank: 3
- Scripts: none
- Found by: the suite on an AMD EPYC of family 25, where 0c5019ad failed its own CI
- Tests: `tests/node/test_local_model.py::test_node_without_a_privacy_budget_learns_as_well_as_a_node_without_peers`

## How it showed

The test compares a node that serves `local` with one that has no peers, and allows a mean loss of 0.5 points over 12 seeds. It failed with 0.53, under every setting of PyTorch's kernels.
It had passed on another CPU with 0.27. NumPy's OpenBLAS selects its own kernels, which `ATEN_CPU_CAPABILITY` and `MKL_CBWR` do not change; `OPENBLAS_CORETYPE` does.

## Cause

The loss was real: 0.4 points on 24 seeds, under three of those kernels. `local` trains through a private log whose factors had 1/24 of the budget, which suits a fleet with four sensors.
The log of a node without peers divides the budget by the fleet's own sensors, so with one it had 8,015 bytes against 1,333.

## Fix

Both take the size from one function. The test and its limit are unchanged.

| mean gain of the test's 12 seeds, by `OPENBLAS_CORETYPE` | unset | `Haswell` | `Sandybridge` |
| --- | --- | --- | --- |
| before | -0.53 | -0.27 | -0.43 |
| after | -0.08 | -0.05 | 0.01 |

`local` still starts 7 rounds later, once the log's survey has shown that it is needed. In round 12 that costs 0.8 points here.

## Cost

An update of `local` has a higher rank. With four sensors its factors grow from 1,333 to 1,655 bytes, and none is sent. We did not time it.
