# One new label moves a node's score by 10 points

- State: open
- Rank: 2
- Promises: P63
- Scripts: `OPENBLAS_CORETYPE=Haswell python benchmarks/fault_seeds.py --publications --first-seed 4210942 --seed-count 1`, at 4ac782ba
- Found by: the fault search, in 1 of 1,000 fresh seeds
- Tests: none. The seed passes with another CPU's rounding, so its expected failure would depend on the machine.

## How it showed

A node with about 320 beam labels serves `shared`. Its score alternates between 81 and 71 points with single new labels, and stays at either for many rounds.

The seed fails with OpenBLAS's Haswell and Sandybridge kernels, from 6f96baa2 on. At 0c5019ad it passes under four kinds of rounding.
We have not shown whether that commit causes the failure, or only gives the run another course.

## Likely cause

In those rounds, `compute_min_readings_weight` returns 0 after one label and up to 0.7 after the next. The served weight of the readings' head then alternates between about 0.18 and 0.35.
No fix was tried, so this is not confirmed. The function compares two leave-one-out accuracies, which jump when the outputs for two beams nearly tie;
[a narrow encoder's dips](few-labels-fall-below-best.md#the-expected-failure) may have the same cause.

## What to try

Compare a continuous score there, or smooth the weight over several fits. Either changes every node's mixture, and needs the fault-free fleets again.
