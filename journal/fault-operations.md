# An operator's changes in the fault schedules

## Problem

10,000 fault seeds passed while a restore during a rollout cost 13 points for good, a wipe served an untrained encoder
and a kill undid a promotion. No schedule drew those changes, and none looked at an answer's accuracy.

## Design

| choice | reason |
| --- | --- |
| Operations have their own random stream, and are not scenario events. | A seed keeps its faults, so the seeds that once failed stay regression tests. `cluster` would have to honour every event kind. |
| A client repeats each request until it is acknowledged, and after a lost disk. | Only acknowledged requests are promised. |
| A revocation is a permanent partition in the recorded scenario, but not in the link model. | The checkers then know the components, while only the nodes enforce the cut. |
| Every ready node is scored in every round. | The wrong answers after a wipe last one or two rounds, and every fifth round misses most. |

## The limit on a node's loss

We expected a flat 10 points to separate wrong models from noise. It did not. In schedules with no operation, a node's
largest loss had a median of 5.7 points and a 90th percentile of 17.8: nodes with 8 to 24 labels flip between levels, and an
F1 on three blocked samples jumps between 0 and 54. A flat limit above that would miss a loss of 13 points on a node with 500
labels. The limit is therefore 2 + 100 / sqrt(labels), counting only blocked samples for F1: two standard errors of a score
on the node's own labels, below which it cannot tell two models apart. It is 6.5 points at 500 labels and 24 at 20. It was
fixed before the kernel heads and the new model selection were measured. `long_faults.py` keeps the plain 2 points.

## What it found

`python benchmarks/fault_seeds.py --seed-count 300`; a seed took 8 core-seconds before the kernel heads, and 17 after.

| finding | seeds | cause |
| --- | --- | --- |
| Two wiped leaves answer from untrained encoders, 82 to 38. | 6 | They had only guest links, so they took themselves for nodes without peers. |
| A node that had been in sync refuses again. | 32 | The same. |
| A blockage node with 500 labels loses 13 to 17 points for good at a heal. | 17, 21, 52, 126 | The winning branch had trained on beam labels only. Kernels on the readings and the blend with the retained model removed it. |

The audit got the same changes on real processes (`python -m audit changes`). Its first run, before the new selection,
lost 6.4 points on one node and 3.2 in its group during the rollout.
With the new selection (63255be, seed 2, on a busy machine) no node lost over 2.0 points and no group over 1.4.
`availability` failed in two ways. One restart answered 0.1 round late. The restored and the wiped node refused for 18.2 and
16.4 rounds, while the check allowed 13, the smallest bound of any fleet. The promise is this fleet's bound of 20, so `changes`
now uses that; `run` keeps 13.
