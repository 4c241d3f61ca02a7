# Real data: DeepSense 6G

## Problem

Two targets on real 60 GHz drives, with GPS position as the only sensor and 64 beams. With all labels, come within 2
points of the published top-1 (Morais and Alkhateeb, arXiv 2205.09054). With a site's drives split among nodes of 50
labels each, beat training alone by 5 points. The data was collected and labelled by the DeepSense 6G team.

## Result

The current table is in [docs/testing/testbed-data.md](../docs/testing/testbed-data.md). Since sectors' positions are
[concealed](sheaf-privacy.md#concealing-the-sectors-position), it needs the nodes to know that they share an antenna. Two
repetitions of the same seeds with all labels differ by up to 1.8, so the fall of scenario 1 below was probably noise.

Before that, with 50 labels the mesh gained 24.6, 17.1, 8.0
and 6.8 on the random split and 25.1, 11.2, 9.3 and 6.5 by drive, so every scenario meets the target. The gain over the
first result below came with whole sectors and strong weights for correlated rows
([sheaf-formulation.md](sheaf-formulation.md)); the encoder's optimizer changed in the same period. With all labels,
scenario 1 fell from 55.6 to 53.8, which is 1.8 below the published figure. That node has no sheaf, and the cause was not
isolated.

- Failure: on real processes scenario 8 peaked at round 25 and then lost 3 to 5 points, which lockstep did not show.
  With the shift fit or the error gate disabled it still did. With the drift correction disabled it did not: a rotation
  was inferred from one drive's position error. Rotations now need independent rows, or 16 effective ones.
- Three runs with 0.7 s rounds on 8 cores overloaded the machine and lost up to 5 points. A node needs about 50 ms of CPU
  a round.

## First result

`python benchmarks/deepsense.py DIRECTORY --round-seconds 0.7`. Real node processes over loopback UDP, with no loss and
no load; the default encoder (7,600 parameters), 100 rounds of 32,000 bytes. Top-1 in percent, mean of seeds 101 to 103.
`alone` is trained offline to its best on the validation rows, which the mesh does not use.

| scenario | split | published | all labels | nodes | alone | mesh | gain | gain by seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | random | 55.6 | 55.6 | 29 | 20.4 | 41.0 | +20.6 | +20.7, +21.2, +19.9 |
| 2 | random | 48.9 | 49.2 | 35 | 18.7 | 31.3 | +12.6 | +11.1, +13.3, +13.5 |
| 3 | random | 31.1 | 33.1 | 17 | 19.7 | 24.5 | +4.8 | +5.2, +3.4, +5.7 |
| 8 | random | 43.7 | 45.0 | 48 | 32.2 | 34.2 | +2.0 | +2.7, +0.5, +2.9 |
| 1 | drive | - | 49.6 | 27 | 13.5 | 33.9 | +20.4 | +19.1, +22.6, +19.4 |
| 2 | drive | - | 45.2 | 36 | 13.7 | 21.8 | +8.1 | +10.0, +7.9, +6.5 |
| 3 | drive | - | 31.8 | 17 | 18.8 | 23.0 | +4.2 | +3.5, +2.2, +7.0 |
| 8 | drive | - | 44.3 | 48 | 32.6 | 33.6 | +1.1 | +1.7, +0.8, +0.6 |

- **All labels:** met on all four scenarios. Splitting by drive costs up to 6 points.
- **50 labels:** the mean gain is 10.0 on the random split and 8.5 by drive. Scenarios 1 and 2 meet the target.
  Scenario 3 misses it by under a point, and scenario 8 by 3 to 4.
- In scenario 8 a drive has about 49 samples, so a node already sees the whole street, and `alone` starts at 32. Even a
  plain average of the neighbours' whole heads, which privacy forbids, gains only 11 there, against 23 in scenario 1.

The seeds are fresh, but they split the same recordings that were used for tuning.

## Choices

The figures below are from offline training with no network, on the random split, as the mean of the four scenarios over
seeds 0 and 1. The published mean is 44.8.

| all labels | top-1 |
| --- | --- |
| 15 nearest neighbours | 42.6 |
| power vectors as labels, head on the newest 1,024 rows | 41.8 |
| powers raised to 4 / 16 / 64 / 1,000 (nearly the index) | 43.6 / 43.2 / 42.3 / 42.1 |
| powers raised to 16, head on all rows | 44.0 |
| the same with a tenth of the ridge | 43.6 |
| seeds 0 to 3, head on all rows, powers raised to 4 / 8 / 16 | 44.1 / 44.2 / 43.4 |
| powers raised to 8, with twice the embedding / twice the width | 44.2 / 44.1 |

- The second-best beam has 95% of the best one's power, so squared error on raw powers barely separates them. The
  benchmark raises the labels to the power 8, for the mesh and for `alone` alike. The product does not: with 50 labels
  it gains nothing.
- The head's limit of 1,024 rows cost 0.8 points. It now rises to 4,096 when the encoders are small.
- The inputs are the offset from the base station and its direction, centred in float64 on the training rows.

| 50 labels | consecutive samples | shuffled samples |
| --- | --- | --- |
| alone | 22.0 | 26.7 |
| shared encoder | 25.8 | 32.2 |
| and the first sheaf, with weights from held-out loss | 25.8 | 32.2 |
| and the second, with a prior on the outer sectors | 27.2 | 34.6 |
| and the average of the neighbours' whole heads (forbidden) | 38.3 | 38.5 |

The first sheaf gained nothing. Fifty consecutive samples predict each other, so a node's held-out loss is low and no
neighbour can lower it, while all that is to be gained lies in beams for which the node has no label. The final sheaf
also discounts autocorrelated rows. We report the consecutive assignment because that is what a node records.

## Real processes, while listed peers exchanged whole heads

That exchange is gone; [sheaf-sections.md](sheaf-sections.md) has what remains of its gain.

`python benchmarks/deepsense.py DIRECTORY --splits drive --round-count 60 --round-seconds 1.6` trains real node processes
over loopback, with no request load. A row takes 15 minutes and up to 2 cores, and runs with different `--host` loopback
addresses can share a machine. `all labels` is one node with 60% of the drives. For `alone` and `mesh`, that data is cut into
nodes of 50 consecutive samples, which list each other in [`shared_antenna_peer_ids`](../docs/design/sheaf.md).
Figures are top-1 in percent on other drives, as the mean of seeds 101, 102 and 103.

| scenario | all labels | nodes | alone | mesh | gain by seed |
| --- | --- | --- | --- | --- | --- |
| 1 | 50.3 | 27 | 14.4 | 38.9 | +23.5, +29.7, +20.4 |
| 2 | 45.3 | 36 | 13.8 | 29.6 | +15.3, +16.8, +15.3 |
| 3 | 34.6 | 17 | 18.5 | 31.1 | +11.3, +13.8, +12.4 |
| 8 | 44.5 | 48 | 32.7 | 42.1 | +11.0, +6.4, +10.6 |
