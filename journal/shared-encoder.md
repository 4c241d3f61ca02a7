# Faster learning of the shared encoder

## Problem

On the ray-traced city the mesh stopped at 50 to 80% of the gap, and on real lidar at 40%. `district` took 20 rounds to its
target. The sizes of a step came from four files.

Unless marked, figures are means of seeds 1 to 3 from `benchmarks/lockstep.py --late-fraction 0`, with entries of 1,600 bytes
(2,800 on the real recordings). *City* is points on the ray-traced tuning sites, *lidar* and *cameras* are top-1. Differences
under 0.5 on the cities and 1.5 on lidar are noise. Compare only within a row: the head changed meanwhile.

## Decision

| change | where | by itself: without, with |
| --- | --- | --- |
| The linear layer behind a CNN's feature map is two factors | `model/factorization.py` | city, round 20: 61.4, 63.1 |
| A CNN's gradients get flattened singular values | `model/preconditioner.py` | city, round 20: 62.5, 63.6 |
| Their columns get equal second moments | the same | lidar, round 50: 38.1, 40.6, and in a second run 37.5, 37.9 |
| A CNN's local steps have momentum | the same | lidar, round 20: 34.4, 36.0; city, round 20: 63.6, 62.9 |
| A new CNN's inputs have unit RMS | `data/frames.py` | lidar, round 50: 37.9, 39.6, and with the next row 42.3, 44.4 |
| The served average slows down later in a fleet of many sites | `sync/plan.py` | lidar, round 50: 39.6, 44.3 |
| Local steps follow the rate, from 20 down to 5 | the same | lidar, round 50: 44.4, 45.7; `district`, round 9: 78.9 (with momentum), 79.5 |
| A pretrained CNN's unit is 1/64 of the row norm, not 1/256 | `model/layout.py` | ResNet-18 on two nodes, points at round 30: 88.2, 92.2 (seed 1, linear head); 91.8, 94.3 (seed 2, kernel head) |

The factors exist only in the flat vector. Replacing the layer would have broken modules that read its `weight`, and changed
what `export` writes. The layout, the input scale and the fine-tuning unit change what stored weights mean, so only fleets of
format version 3 get them. The averaging reads a new field of the entry, which is 0 in stored ones, so those replay bit for bit.

`compute_step_plan` is the only source of rates, step sizes, decay, averaging and local step counts.

## Result

| | before | after |
| --- | --- | --- |
| lidar, round 50 (simulated: `local` 26.5, `central` 52.0) | 32.2 at 1,020 bytes | 45.7 to 47.0, which is 75 to 80% of the gap |
| city, round 30, with the kernel heads | 68.9 | 70.9 |
| cameras, round 20 | 57.0 | 59.5 with the linear head; 57.6 once the kernel heads were in |

`python -m benchmarks.reading_privacy --sensors radar camera --sample-counts 30 50 100 200 --seeds 1 2`, with 20 local steps,
gave gains of 0.02 to 0.06 against the limit of 0.1. The attacks know only the MLP. With the CNN's conditioning forced on
it, they gained 0.03 to 0.04, but they do not model that conditioning, so this is weaker evidence.

## Wrong guesses

- **Lidar needs Adam.** At 1,600 bytes Adam scored 43.8 and the flattened spectrum 37.5. But Adam with half or twice the step norm
  scored 38.4 and 38.8, and Adam at 2,800 bytes 39.4. Even whole matrices without privacy reached only 40.9. The limit was the
  served average: it nearly stopped at step 15, because labels that the encoder cannot predict yet give little evidence. Adam
  lost 1.5 on the city, so one rule now serves both.
- **Lidar loses 5 points to held-out rows.** Without any, it scored 43.8 against 43.8.
- **An early partition stalls through the anchor, or through budgets spent on the losing branch.** Simulated, none of these moved
  round 70 or 110 by more than 0.2 on any seed: spending in proportion to the training fraction, stopping the schedule while
  anchored, and building up the coverage more slowly. The limit is privacy: on the slowest seed, round 60 scores 82.9 with it and 84.2 without.
- **A late district needs a deeper restart.** Moving the schedule back five times as far gave 35, 30 and 25 rounds against 30, 25 and
  30. Counting spent holders as present as well gave 40, 30 and 30.

## Options not kept

| option | result |
| --- | --- |
| Full weight from an explained variance of 0.15, not 0.4 | city 70.1 against 70.3; lidar 42.3 against 42.5; `district` equal |
| Conditioning an MLP's matrices too | `district`, round 12: 80.6 against 80.8, at up to twice the CPU |
| Momentum for an MLP | `district`, round 9: +0.5 with 10 local steps, -0.3 with 20 |
| An outer step of 0.62 | `district` +0.2, lidar -1.4 |
| Dropout of 0.2 on the feature map | city -1.7, lidar -3.5 |
| A tenth of the planes in place of a quarter | lidar 37.9 against 38.4 to 43.8 |
| An outer step of 0.7; momentum 0.5 with a step of 0.8; a decay of 0.12; a shorter average | `district`, round 12: within 0.2 |
| 30 local steps | `district`, round 12: 80.8 against 81.1 with 20 |
| A training ridge of 1 | `district` +0.4, lidar -2.9 |
| A training ridge of 0.6 | `district` +0.1, city -0.6 |
| Spending at most 0.15 times the root of the remaining privacy budget | city, round 30: 70.8 against 70.9 |
| The full rate for 12 steps, not 8 | city +0.3, lidar -2.3, `district` equal |
| An alignment weight of 0.03, not 0.1 | city +0.2, `district` equal |
| Local steps from 30 down to 8 | lidar 47.4 against 47.0 |
