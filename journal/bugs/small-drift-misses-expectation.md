# `drift-small` misses its own expectation on some seeds

- State: given up: In a fleet of small nodes, the privacy budgets limit the shared encoders: the mesh may close only 83% of its gap to central training, where `drift-small` expects 90%.
- Rank: 3
- Promises: P113
- Scripts: none
- Found by: the journal
- Tests: `tests/simulator/test_small_drift.py`

## How it showed

`sheafmesh simulate scenarios/drift-small.toml --seed 201` closes 85.2% of the gap to central training, and expects 90%.
Seed 0 passes. With the noise filter and the stricter budgets of 0.5.0, seed 201 closes 87.2%.

## Cause

The privacy budgets, and not the drift correction. The unchanged group misses too, at 87 to 89%. With
`encoder.privacy=off`, the same seed closes 99% in both groups at 3f129c4. A reduced scenario of 8 nodes shows the same.

## Attempts that failed

Spending 3% of the remaining budget a round, in place of 8%, closes 87.6% in place of 85.5%. A larger budget would weaken P53.

No other use of the same budgets gains either. `benchmarks/lockstep.py` on this scenario, points at round 100 on seed 1:

| change | points |
| --- | --- |
| none | 79.4 |
| no privacy | 81.6 |
| half weight at an SNR of 1, from 0.25 | 78.9 |
| half the labels at an SNR of 0.005, from 0.05 | 79.5 |
| an SNR of at most 2, from 8 | 79.4 |
| a step size of 0.4 or 0.8, from 0.58 | 78.5, 79.0 |
| a weight decay of 0.03, from 0.07 | 78.4 |

The test of the reduced scenario always runs. That of the whole one needs `--runxfail`, since it takes about 10 minutes on 4 cores.

On the release candidate of 0.5.0, seed 701 closed 83.2% at its worst round, 115.
