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

## Regressions without a fault: the encoder's part

Fleets are seeds 0 to 39 of `benchmarks/long_faults.py --no-faults`. *Linear* is a ridge head without the sheaf, fitted on the
served shared encoder, so it shows the encoder alone. A fleet *fails* if a group loses over 2 points.

| simulated, 100 rounds | served models that fail | linear heads that fail |
| --- | --- | --- |
| release 0.3.0 | 10 | 6 |
| `encoder.privacy=off` | 7 | 3 |
| snapshots 8 to 30 times finer | 10 | 5 |
| and the served encoder frozen after step 20 | 9 | 1 |

So within 100 rounds the heads lose their points whatever the encoder does. On the ray-traced city that holds entirely: on seeds
1 and 3 a rich node's served score fell from 83 to 79 and from 87 to 82, while its linear head rose from 55 to 73 and from 76 to 81.

The encoder's own loss is slower. The served average had a least rate of 0.01, so it followed the trained weights for ever. Once the
poor holders' budgets are spent, those are trained by the rich node alone.

| lockstep, linear | rounds | fleets that fail | mean score, round 50 / last |
| --- | --- | --- | --- |
| release 0.3.0 | 800 | 25 of 39 | 73.1 / 72.3 |
| no least rate | 400 | 8 | 73.1 / 73.0 |
| and the average slows from step 10, not 15 | 400 | 3 | 73.1 / 73.1 |
| or from step 6 | 400 | 2 | 72.9 / 72.8 |
| **from step 10, and a least rate in proportion to the fresh labels** | 800 | 2 of 38 | 73.0 / 73.0 |

A fleet with a stream of samples needs the least rate, hence `sync/freshness.py`. It reads the fingerprint that updates already had,
which is a MinHash, so nothing counts arrivals. Lidar (45.0 against 45.1 at round 50) and the cameras (equal) did not change.
The remaining failures have a task that no rich node labels, and 20 to 60 labels.

**Wrong guess:** the snapshot at entry 64, where several curves dip. They dip as far with a finer grid.

## Ceilings

Lockstep at 4f492f9, seeds 1 to 3, served / linear. Whole matrices cost more of a privacy budget, and the step sizes were not retuned.

| | default | no privacy | whole matrices | both |
| --- | --- | --- | --- | --- |
| city, round 30 | 70.5 / 63.5 | 71.1 / 65.7 | 71.1 / 64.6 | 70.7 / 66.4 |
| lidar, round 50 | 45.6 / 44.9 | 46.2 / 46.5 | 47.1 / 46.3 | 45.1 / 45.4 |
| `district`, round 12, linear | 81.1 | 81.9 | 81.3 | 82.5 |

On the city, 3 points of the linear head become 0.2 of the served score, so the limit there is the head. On lidar neither is the limit.

## Where the first rounds of `district` went

Seeds 1 to 3 at 4f492f9, in points. The target is near 82.1, and one point there is about three rounds.

| | round 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- |
| lockstep, linear, whole matrices without privacy | 80.9 | 81.9 | 82.3 | 82.5 |
| 1,650 bytes without privacy | 78.7 | 80.4 | 81.3 | 81.9 |
| 1,650 bytes | 78.0 | 79.7 | 80.5 | 81.1 |
| 1,300 bytes | 77.3 | 79.3 | 80.1 | 80.5 |
| 1,000 bytes | 76.2 | 78.5 | 79.6 | 80.2 |
| simulated, linear | 73.8 | 77.0 | 78.6 | 79.6 |
| simulated, served | 75.4 | 78.2 | 80.0 | 81.2 |

Against lockstep at 1,650 bytes, the simulator lost 3.5 rounds: 1 because a score counts the previous round's commit, about 1.5 to
entries that started at 940 bytes, and about 1 to lost sums. The election cost none. Even the top row is flat from round 8, so more bytes
were not enough: the updates themselves had to improve.

## Tuning all constants together

One constant at a time had found nothing, since a run's noise is as large as any single gain. So each run drew every constant from
three levels, and a regression gave the slopes: 160 lockstep runs of `district` for 27 factors, then 100 and 76 around the result. A
slope is the gain at round 10 from the middle level to the third, with a standard error of 0.05.

| factor | levels | slope |
| --- | --- | --- |
| local steps | 10, 14, 20 | +0.36 |
| training ridge | 0.2, 0.4, 0.8 | +0.27 |
| alignment weight | 0.15, 0.07, 0.03 | +0.25 |
| decay of the error feedback | 0.8, 0.5, 0.2 | +0.16, and flat below 0.5 |
| SNR of half weight | 0.07, 0.2, 0.6 | +0.11 |
| local momentum | 0, 0.5, 0.75 | +0.18 |
| local step norm | 0.45, 0.65, 0.9 | +0.29 |
| rows of a step, at most | 192, 320, 512 | +0.29, and negative above |
| input noise for an MLP | 0, 0.12, 0.25 | -0.36 |

Under 0.1: smaller initial weights, outer steps by layer, the weight decay, the averaging,
the length of the full rate, weights by a higher power of the labels, sensor dropout, local gradients normalised by layer, annealed
local steps, and subsets of a poor node's rows. The rows mattered only on four nodes, which showed that the rich nodes' updates carry the fleet.

| change | where | by itself: without, with |
| --- | --- | --- |
| The training ridge is 0.8 times the embeddings' variance, not 0.3 | `model/objective.py` | lidar, round 50: 43.7, 53.6; `district`, round 10: 81.1, 81.4 |
| Each sensor has a head's loss of its own, besides the fusion's | the same | `district`, simulated, round 10: 81.2, 81.8 |
| The alignment weight is 0.02, not 0.1 | `model/parameters.py` | the same: 81.5, 81.8 |
| Local steps follow the root of the rows, from 4 to 20 | `model/steps.py` | `district`: +0.3, at 15% less training time |
| Every encoder has local momentum | `model/preconditioner.py` | `district`: +0.35 (twice the slope) |
| The outer step is 0.58, not 0.48 | `sync/plan.py` | `district`, round 10: 81.1, 81.5 (at 0.6) |
| The error feedback decays by 0.4, and half weight is at an SNR of 0.25 | `sync/` | the slopes above |

A fixed ridge of 0.7 gains as much on `district`, and costs lidar 2.3. Lidar's embeddings start nearly equal, so any fixed ridge
left its heads at the mean target. The variance's lower limit matters there: 0.05, 0.01, 0.002 and 0.0003 gave 49.2, 53.9, 54.9 (one seed)
and 53.6 (two). The same scaling of the served linear head's ridge gained nothing. The references share the objective; `central` on `district`
scored 82.9 before and 82.8 after (seed 1).

A design of 342 simulated small fleets showed the cost. With 28 steps on the rich node, its task crowds out the others (-0.5 against
equal counts), and so does a half weight at 0.4 (-0.3). Hence the limit of 20 and the value 0.25.

| check, with a local step norm of 0.9 | before | after |
| --- | --- | --- |
| `district`, simulated, seeds 1 to 3, round 8 / 12 (28 steps at most) | 78.7 / 81.5 | 79.9 / 82.7 |
| city, simulated, seeds 1 to 3, round 8 / 20 (likewise) | 68.6 / 70.8 | 70.0 / 71.5 |
| cameras, lockstep, served top-1 at round 20 (likewise) | 58.1 | 59.2 |
| 40 small fleets, simulated: score at round 10 / 60; fleets that fail | 74.2 / 75.9; 2 | 74.7 / 75.7; 4 |
| ResNet-18 on one real node, seeds 1 to 3, mean of 20 rounds: points, top-1 | 93.3, 47.6 | 93.1, 48.8 |
| `bad-labels`, seed 1: rounds to the target | | 11 |
| `benchmarks.reading_privacy` as above: the attacks' gains, against a limit of 0.1 | 0.02 to 0.06 | 0.04 to 0.07 |

The attacks model the new ridge and the momentum. Around the new constants, a design of 14 factors on the late district's nodes had no slope
above 0.1 at rounds 16 and 24. Slowing a small fleet's average from step 6, or whatever its weight, did not reduce its failures further.

**Wrong guess: a local step norm of 0.9.** It gained `district` 0.6 and the city 0.6 in the first runs, and was the default for 20 minutes. With
momentum it overshoots on a small network. A lone node with 8,000 rows of a checkerboard on two inputs, linear head, in lockstep:

| step | 3 | 10 | 30 | 70 |
| --- | --- | --- | --- | --- |
| release 0.3.0's constants | 87 | 84 | 82 | 82 |
| norm 0.9 | 81 | 74 | 60 | 57 |
| norm 0.9 without momentum | 84 | 81 | 84 | 84 |
| norm 0.7 (one of three seeds falls to 81 by step 150) | 86 | 81 | 85 | 85 |
| **norm 0.6** | 85 | 86 | 86 | 87 |

With the new flood, `district` scores the same at both norms (81.7 and 81.6 at round 10), and the city 0.6 less at round 8. None of the
tuning data sets had shown the overshoot. The steps follow the rows only under a log: LOCAL has no outer optimizer, and lost 4 points with 4 steps.

## The late district

From scratch, its nodes score in 10 lockstep steps what took 40 rounds after a join. The joiners need 8 rounds to fetch the pilot's log, and that
traffic shrank the entries to 200 bytes. The schedule and the privacy budgets then ran on for 14 to 27 rounds of small entries. Simulated with the
join at round 100, seeds 1 and 2, whose targets were 82.6 and 81.0 at 471839e:

| each row adds to the last | 20 rounds after the join |
| --- | --- |
| release 0.3.0 | 79.5, 77.2 |
| the new local optimizer | 78.3, 78.1 |
| additive growth of the entries ([flood](trunk-pushes.md)) | 79.5, 80.4 |
| the schedule moves back in proportion to the new labels (`sync/progress.py`) | 80.4, 80.6 |
| a restart restores the entries' initial size (`sync/log/builder.py`) | 82.0, 81.3 |
| **at the full rate, entries regain 40% of what they lack** | 82.6, 81.7 |

With that recovery in all of the first 24 steps it was 82.6 and 82.0, but a new log on an overloaded star then left a leaf 6 entries behind,
against 4 in one run without it. So it is limited to a log past its first entries. What remains is the catch-up, which is 8 of the 20 rounds.

## Result on real processes

`sheafmesh cluster` on `district` for 16 rounds at `--speed 2` on 8 cores, seeds 1 to 3, with the new flood and a step norm of 0.9: 11, 10 and 9 rounds to
the target, no violation, and 0.12 to 0.13 core-seconds per node and round. Simulated at 471839e, those seeds took 13, 12 and 13.
