# What the fixes of training cost

They are those of scenes, normalisation, drift and sensor subsets (bugs.md). All runs are simulated, on one busy machine.

`python benchmarks/lockstep.py SCENARIO --seed N --rounds 20`, points at round 20 on seeds 1, 2 and 3:

| | `district` | real cameras | lidar |
| --- | --- | --- | --- |
| 03a54f2 | 80.5, 82.3, 83.8 | 94.1, 95.9, 96.7 | 49.9, 48.1, 49.2 |
| ab1e57a | 80.5, 82.3, 83.8 | 96.8, 95.8, 97.1 | 49.9, 48.1, 49.2 |
| 5a38654 | 80.6, 82.6, 84.1 | 96.8, 96.8, 97.1 | 49.9, 48.1, 49.2 |
| 6bbee1a | 80.6, 82.3, 83.8 | 96.9, 96.8, 97.2 | 50.0, 47.8, 48.9 |
| with the reliability from the kernel on the readings (removed) | 80.7, 82.2, 84.0 | 96.0, 95.8, 96.1 | 48.8, 47.6, 47.0 |

A round's training on `district` took 37 to 47 ms before and 47 to 55 ms after. The runs did not alternate, so that is only
an indication of the cost of the subsets' heads.

`drift-small` on seed 0 closes 92.3% of its gap at 03a54f2, and 91.8% at a43e5f9. It expects 90%.
On seed 201 it still misses that, at 85.2%; targets-0.5.0.md has 87% and 85% for earlier commits. bugs/small-drift-misses-expectation.md has the cause.

`benchmarks/drift_heads.py --seeds 1 2`, beam points with a report, before and after the guards against random labels and outliers:

| | no drift | fraction 0.2 | fraction 0.5 | fraction 1, 3 codebooks | 2 labels a round | gradual |
| --- | --- | --- | --- | --- | --- | --- |
| 3f129c4 | 87.1 | 78.9 | 73.4 | 61.3 | 83.9 | 75.5 |
| 5a38654 | 87.2 | 78.8 | 73.0 | 60.6 | 83.9 | 75.5 |

`python -m benchmarks.task_study.drift` on the positions of four unchanged sites, seeds 101 to 103, finds no difference
with and without drift correction, so counting passes adds no false turn there. On the blockage recording, the optional correction
now costs 0.2 points on average and 2.0 at worst; drift.md has 0.5 and 10.5.

`benchmarks.reading_privacy.review` with `--iterations 0` on seed 101, for radar and camera with 40 and 100 samples, gave
the attacks gains of 0.081, 0.040, 0.028 and 0.045 at 03a54f2, and 0.041, 0.042, 0.049 and 0.048 at 5dc159b.

The best attack's mean gain on seeds 101 to 103, with `--round-count 70` (`wipes` has 300):

| case | samples | 03a54f2 | 6bbee1a |
| --- | --- | --- | --- |
| camera | 30, 50, 100, 450 | 0.027, 0.030, 0.048, 0.019 | 0.019, 0.047, 0.042, 0.020 |
| lidar | the same | 0.010, 0.025, 0.032, 0.017 | 0.004, 0.029, 0.036, 0.006 |
| radar | the same | 0.026, 0.055, 0.053, 0.019 | 0.028, 0.038, 0.051, 0.016 |
| position | the same | 0.063, 0.014, 0.011, 0.003 | 0.056, 0.006, 0.011, 0.003 |
| `static-scenes` | 5, 20 | nothing is sent | nothing is sent |
| `rare-events` | 20 | 0.066 | 0.061 |
| `wipes` | 40 | 0.125 | 0.041 |
| `solo-start` | 5, 100 | 0.018, 0.014 | -0.025, 0.012 |
| radar, `--iterations 1200` | 50, 100 | 0.087, 0.081 | 0.077, 0.091 |
| camera, `--iterations 1200` | 50, 100 | 0.095, 0.103 | 0.116, 0.090 |

The slow attack's mean is 0.092 before and 0.094 after. At each commit, one of its four cases exceeds the limit of 0.1.
The situation `images` raises an exception at both, since its decoder does not find the last layer.
