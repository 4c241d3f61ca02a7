# The sheaf's figures with linear heads

Measured before the [kernel head](kernel-head.md), which has later figures.

All are from whole nodes on the simulator, on seeds from 101. A gain is over the same node without the sheaf, on the same
encoders. The cities run 50 rounds: `district` with 100 nodes, and the 18 held-out [ray-traced sites](../docs/testing/testbed-data.md).
The first row of the gains and the synthetic city's rebuilt heads use the defaults. All other figures used a renewal of 10% and
a `noise_ratio` of 1.5 (`sheaf/parameters.py`), which gains 0.2 points more on `district`.

## Real sites

`python benchmarks/sheaf_sites.py codebooks DIRECTORY`: each of DeepSense 6G scenarios 1, 2, 3 and 8 in turn has few random
labels, and is tested on other drives. Cells are top-1 in percent, without / with the sheaf, over 12 seeds. One array recorded
all sites, and they were also used for tuning.

| codebooks | 10 labels | 20 | 40 |
| --- | --- | --- | --- |
| as recorded, linear head only | 13.9 | 18.2 | 22.3 |
| as recorded | 20.7 / 27.4 | 27.7 / 33.8 | 32.7 / 36.7 |
| each shifted | 20.7 / 25.2 | 27.0 / 32.7 | 32.6 / 36.9 |
| each permuted | 16.1 / 16.0 | 25.5 / 29.4 | 32.6 / 37.0 |

Ten labels do not determine the order of 64 permuted beams. With `sensors` in place of `codebooks`, a site has 20 beam indices
and a sensor that no other has (6 seeds): a box scores 47.6 / 54.6, a position 27.4 / 32.1, and a mask, which has no code
head, 26.6 / 26.5.

## Cities

`python benchmarks/sheaf_ablation.py gains [SCENARIO]` prints points gained. The oracle has the whole heads within two hops.
Mismatched sites have `yaw_noise_rad = 0.1` and three codebooks.

| city | mode | under 50 labels | their beams | their blockage | 50 to 249 | 250 or more | worst tenth |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `district` | `procrustes` | +4.2 | +7.5 | +0.4 | +0.3 | 0.0 | -0.4 |
| | `frozen` | +3.3 | +5.3 | +1.2 | +0.3 | 0.0 | -0.6 |
| | `gradient` | +0.5 | +0.7 | +0.2 | -0.1 | -0.1 | -0.8 |
| | oracle | +5.4 | +9.0 | +1.4 | +0.2 | 0.0 | -0.6 |
| mismatched | `procrustes` | +4.3 | +7.8 | +0.4 | +0.4 | -0.1 | -0.6 |
| | `frozen` | +0.8 | +0.3 | +1.4 | +0.1 | 0.0 | -0.9 |
| ray-traced, 5 seeds | `procrustes` | +2.4 | +3.5 | +0.4 | +0.7 | 0.0 | -1.0 |
| | oracle | +3.6 | +4.4 | +2.0 | +0.2 | 0.0 | -1.7 |

Tasks help each other only through the encoders (`tasks` in place of `gains`, with one task per node). When the other task's
nodes add their labels, beams change by -0.6 and blockage by +0.1 on `district`, and by +2.3 and -8.8 on the ray-traced city.

## Rebuilt heads

`python benchmarks/sheaf_ablation.py privacy [SCENARIO]` gives an observer all that a node sent, its encoders, unlabelled
scenes from its site, and labels and a head from other sites. It is tried as an outsider, as a neighbour with its own head,
told how the antenna is turned, and told the map. The control has the messages of other nodes of the same area instead.
Cells are the mean / 95th percentile of the points above the control, each for the observer that gains most.

| city | head | one link | all links | contribution | least margin, history alone |
| --- | --- | --- | --- | --- | --- |
| `district` | beam | 1.2 / 5.0 | 1.2 / 4.8 | 1.5 / 6.0 | 36 |
| | blockage | 0.8 / 3.6 | 0.9 / 4.0 | 1.4 / 5.7 | 75 |
| `yaw_noise_rad = 0.1` | beam | 1.5 / 4.6 | 1.3 / 5.4 | 1.8 / 5.6 | 28 |
| | blockage | 0.9 / 5.1 | 1.0 / 5.0 | 1.3 / 6.4 | 75 |
| ray-traced | beam | 1.2 / 3.4 | 1.2 / 3.1 | 3.5 / 7.0 | 22 |
| | blockage | 0.2 / 2.2 | 0.1 / 2.2 | 1.5 / 6.9 | 47 |

Between two controls the 95th percentile for beams is 2 to 4. The margin is the real head's points above the head of least norm
under the initial map, from the messages alone.
