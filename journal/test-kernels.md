# Numeric kernels in tests

## Problem

The suite of 20a7c9b passed on AMD EPYC machines. On an Intel Xeon with AVX-512, five of its seeded tests fail at the same commit.
MKL, ATen, oneDNN, OpenBLAS and NumPy each select kernels by CPU model, and training amplifies their rounding differences.

| test | result on the Xeon |
| --- | --- |
| A `test_round_with_an_estimate_encodes_the_samples_once` | 10 new labels do not correct a rotation: 4.9 points, where over 60 are expected. |
| B `test_switch_from_local_to_shared_is_blended_with_the_local_model` | The blend has not ended by round 60. |
| C `test_regression_fails_if_a_restarted_node_serves_its_initial_encoders` | The planted bug causes one violation, not two. |
| D `test_no_node_falls_below_its_best_in_fault_free_fleets` | The expected failure passes. |
| E `test_loser_of_a_fork_keeps_its_score_when_its_blend_ends` | The expected failure passes. |

## Options

One run each, at 20a7c9b on the Xeon.

| environment | failing |
| --- | --- |
| none | A B C D E |
| `ATEN_CPU_CAPABILITY=default` | A B C D E |
| `MKL_CBWR=COMPATIBLE` | A B C E |
| `MKL_ENABLE_INSTRUCTIONS=AVX2` | A B C |
| AVX2 in all five libraries | E |
| **The same with `MKL_CBWR=COMPATIBLE`** | C D |

## Decision

The tests pin no kernel. We tried the last row in `tests/conftest.py`, and removed it again:

- It hid A and B, which are defects of the product: the rotation estimator and the end of a blend depend on thresholds that rounding can cross.
- The stored fleets of `tests/compatibility` hash results of NumPy's AVX-512 `exp`, so they failed with NumPy's kernels pinned.
- It failed two other seeded tests, so it only moved the sensitivity.

Marking D and E as non-strict expected failures was undone too, since the review judged it weaker. A test whose verdict depends on
rounding needs more margin or more seeds. Check a seeded test with `ATEN_CPU_CAPABILITY=avx2 MKL_CBWR=COMPATIBLE` as well.
