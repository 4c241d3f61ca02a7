# More learning from each step at 5M parameters

**With 15 steps of 4,900 bytes, a quarter of the 5M city rose from 80.3 to 82.6 points, which is from 80 to 88% of the gap.** Folding the hidden units and whole
batches each gave about half. Position's encoder then gained 5.5 points more. An entry in every round, with overlapping steps, lost. [The cohort's entry](cohort-rule.md) has the earlier figures.

## Method

    python -m benchmarks.city_lockstep SCENARIO --seed 1 --parameter-count 5000000 --entry-bytes 4900 --step-count 15

The *quarter city* has a quarter of each group of `city-12000-streams`, and `-c sync.cohort.PARAMETERS.member_count=50`. A run takes 8 minutes, and the whole city 36.
Shares use the 0.1M model's references (56.0 and 86.3 on seed 1). The 5M `central` is higher, so they are about 2% too high. Equal runs differ by 0.3 points, which is 1%.

Options were screened in the *fast model*, a throwaway script that is not in the repository. It trains one sensor's encoder on the whole city's 200 members, in batched bfloat16,
with the product's loss, quantiser, privacy budgets and linear heads. A run takes 25 s, and its mean over four sensors varies by about 0.15 points.

## Overlapping steps

A sum needs about two rounds, so an entry in every round would use updates that are one or two entries old. Each entry was coded on the basis of its own sums.
Budgets were spent for each step, so 27 steps spent them faster. Quarter city, seed 1, before folding:

| steps by round 30 | 0.1M, 800 bytes | 5M, 4,900 bytes |
| --- | --- | --- |
| 15, no delay | 80.9 | 80.3 |
| 27, no delay | 83.0 | |
| 27, a delay of 1 | 79.5 | 78.1 |
| that, with 40% of the sums one more entry late | 78.6 | 76.9 |
| 27, a delay of 2 | 74.1 | 73.7 |
| 27, a delay of 1, reprojected onto the newest basis | 65.0 | |

No repair reached 15 steps without a delay. In the fast model, with folding, radar scores 85.2 after those, and 82.7 after 27 with a delay of 1. A momentum of 0.3 gave 84.3, and a step of 0.35 gave 84.2.
Local steps at the weights that the momentum predicts gave 82.9 to 83.3. Bases that exclude each other and alternating cohorts were not tried.
**A delay halves the stable step, so twice the steps gain nothing.** A late sum is worth no more than a lost one: 40% late cost 0.45 points, as much as losing 50% in place of 20%.

## Folding

4,900 bytes hold 3 or 4 ranks of a layer of 1,006 units, since four fifths of a rank's values say which units it concerns. The clue was that a model of 0.3M scored 83.2 with the same 15 entries.

| fast model, radar, 15 steps of 4,900 bytes | points |
| --- | --- |
| 1,008 units | 83.75 |
| the codec folds them into 126 groups | 84.5 |
| **and the local steps keep to that subspace** | **85.05** |
| that, and the rest of the initial weights decays by 20% a step | 84.8 |
| only the first 126 units train | 84.9 |
| an encoder of only 126 units | 85.0 |

Training a part of the units does as well on grids, but leaves most weights at their initial values, so only [position](#position) does that.
**The function that it learns in its first steps is still about that of a narrow encoder.** Its width starts to count as the group count doubles. Whether it then overtakes one that stays folded was not measured.

| quarter city at 5M, seed 1, 15 steps of 4,900 bytes | steps on 32 rows | on 64 | on up to 128 |
| --- | --- | --- | --- |
| no folding | 80.3 | | 81.6 |
| 256 groups | 80.9 | 82.3 | 82.6 |
| 128 groups, and 256 from the 8th step | | | 82.3 |

**Wrong guess: that the entry's size was the only limit.** Folding alone gained 0.6 points in the product, and half the bytes then cost nothing. A costly encoder stepped on a fifth of its rows,
at least 32. That rule keeps a CNN in a small fleet from memorising them, and the fast model lacked it. In that model it costs position 3.3 points and radar 0.3.
It no longer applies to the plain MLPs of a full cohort. Six longer local steps in place of ten scored 82.1, with a quarter less CPU.

### Steps against bytes

Fast model, radar, folded. A log with more bytes or steps gets more groups.

| bytes | 10 steps | 15 | 20 | 27 |
| --- | --- | --- | --- | --- |
| 1,600 | | 84.2 | | |
| 2,450 | | 84.8 | 85.6 | |
| 4,900 | 83.9 | 85.2 | 85.6 | 85.7 |
| 9,800 | 84.6 | 85.5 | | |

So half the bytes are better if they give 17 steps for 15. At 2,450 bytes, 128 groups beat 256 by 0.3. A log's first entries can be larger than its later ones, so it always starts with 128.
1.5 and 2.6 bits a value changed the score by -0.5 and 0.0. With 20 steps of 2,450 bytes, the product scores 83.1 in the quarter city, and the whole city 82.3 and 85.7 on seeds 2 and 3, which were not tuned on.
Those are 88 and 93% of the gap, before the changes for position below.

### Other fleets

`benchmarks.lockstep`, seed 1, entries of 2,450 bytes, at rounds 10, 20 and 30. The recordings have an MLP of 640 units on pooled readings in place of their CNN, and the figures are top-1.

| fleet | without folding | with |
| --- | --- | --- |
| real camera | 40.6, 44.4, 46.2 | 43.7, 46.2, 48.3 |
| ray-traced lidar | 27.9, 29.1, 30.1 | 29.7, 30.1, 31.2 |
| `label-stream` with 1.5M parameters | 62.8, 73.4, 76.8 | 63.5, 73.7, 76.7 |

Three simulated nodes with 768 units on white inputs scored 67 with folding and 70 without, on one seed.

With their own models, which are not folded, small fleets are unchanged. On seed 2, `label-stream`, `district`, `deepsense-sites` and the lidar recording end with the same scores as before, and the camera with 58.0 for 58.1.

## Position

In the first full-size run, nodes with only position scored 73.0 against `central`'s 85.7. Its log starts when the rooftops have 64 readings, so it takes about 11 steps.
The table has the product in lockstep at 5M, in a city of 200 rooftops and 800 other nodes that all have only position, with 2,450 bytes and 45% of the sums lost.

| each row with those above | seed 2 | seed 3 |
| --- | --- | --- |
| folding as for the other sensors | 72.65 | 74.5 |
| a group is one unit, so only the first 128 train at first | 74.9 | 76.3 |
| whole batches and long steps | 76.7 | 78.4 |
| the four changes of the next table | 78.1 | 80.0 |

- **Wrong guess: that folding equals a narrow encoder for every sensor.** That had been checked on radar only, and all screening used narrow encoders. The mean of eight random units on 12 inputs is nearly linear.
  In the fast model, position scores 74.3 with groups of eight, 76.9 with single units, and 77.2 with a narrow encoder. Larger steps gave 75.5, and a fast decay of the other weights 76.6. Lidar is the same either way.
- **Position's cohort never counted as full,** since at most the 200 rooftops were eligible. It kept the short steps on 32 rows, and the four changes seemed useless: they gained 0.3 in two pairs of runs.
  A cohort now counts as full in every log of over 200 holders, unless its survey has under 25 members. With 8 rooftops at 0.1M, the changes cost 1.8 and 1.2 points without that exception,
  and still cost 0.2 and 0.5 with it. The exception leaves the table's last row at 78.1 and 80.1.

Seed 2 chose these changes, and seed 3 did not. In the quarter city with all sensors (seed 2, 17 steps of 2,450 bytes), they raise the nodes with only position from 74.3 to 77.9, and the fleet from 80.7 to 81.4.
**With `sheaf.mode=off`, that fleet scores 79.6,** and its outer areas lose 1.9 to 3.7 points.

Unlike the others it is limited by the optimizer: `central` on the rooftops' rows alone scores 84.0 in the fast model, and the log 78.5.
The table has each change's own gain there, from a regression on 84 random combinations on seed 2, with 18 steps and 45% of the sums lost. Standard errors are 0.04 to 0.07.

| change | position | radar | camera | taken |
| --- | --- | --- | --- | --- |
| A step of 1.6 times the size for a first layer that is sent whole | 0.73 | -0.13 | 0.06 | for folded encoders of readings with under 32 values |
| Whitening the hidden layers' inputs in local steps | 0.62 | -0.19 | -0.18 | for such readings, in a full cohort |
| Spending 20% of the budget in place of 8% | 0.41 | 0.19 | 0.07 | from 500 holders on |
| A local momentum of 0.82 in place of 0.7 | 0.11 | 0.12 | 0.11 | 0.85, in a full cohort |
| Keeping 70% of the residual in place of 40% | 0.11 | 0.14 | 0.05 | no |
| Half the ranks for the last layer | -0.17 | 0.11 | 0.05 | no |
| A local step norm of 1.75 in place of 1.29 | -0.76 | 0.16 | 0.08 | no |

The first row changes nothing for radar and the camera, so it shows their noise. Whitening the first layer too cost position 0.8. Stronger values of the first three, a shorter served average and larger initial weights gained nothing.
Starting position's log in the first round gained 0.15, since the rooftops then have few rows.

## What stands in the way

Fast model, radar, with 128 units. `central` has the encoder section's loss here.

| training | beam | blockage | blockage in the centre; outside |
| --- | --- | --- | --- |
| the log, 15 steps | 88.9 | 81.1 | 84.9; 78.3 |
| `central` on the rooftops' labels | 88.3 | 81.1 | 85.0; 78.3 |
| on the centre's | 91.5 | 83.3 | 88.0; 79.9 |
| on all | 92.2 | 85.2 | 88.2; 83.0 |

**Wrong guess: that blockage's features are learned too slowly.** The log extracts from the rooftops' rows all that central training does. The rest is in thousands of nodes with 20 to 50 labels,
and two of the four points in areas whose obstacles the centre never sees. No way was found to get it from them in 20 steps:

- 400 or 600 members, a preference for holders that have not contributed yet or for the outer areas, and equal weights each changed the score by 0 to -0.4. Without privacy noise, 600 fresh members were no better.
- Twice the weight on blockage's loss, smooth initial filters, low-pass gradients, centred activations and about 60 changes of constants were within the noise or lost.
- Fresh noise on the readings gained 0.1 to 0.4 on grids, and lost 0.3 on positions. It was not taken.

### Heads of nodes with few labels

On fixed encoders of the fast model, for four sensors:

| change | gain | verdict |
| --- | --- | --- |
| Beam: one shift for all harmonics in place of seven phases | 0.14 | Too small. So are a hard reflection, a second warp and 2.5 times the penalty (0 to 0.2). |
| Blockage: the rooftops' mean head as the prior | 0.9 | Heads may not leave their nodes. |
| Blockage: that mean as an encoder section | 0.55 | Its loss cost the beams 0.4. |
| Blockage: a fixed threshold of 0.4 in place of the calibrated one | 1.1 | Not taken. `central` has the same head, so this closes none of the gap. It suits strong heads only. |

### The mixture

A simulation of 64 nodes scored each served model, the same without its frozen members, and a new fit on its encoders. The last two were equal, so heads and fusion are as good as in lockstep.
The frozen members cost 0.6 points, and up to 11 on one node. A holder of position serves `local` until that log starts, and keeps it as a slot with a weight of up to 0.5.
The slot's prior fell with the ratio of the logs' *mean* evidence, which the other sensor dominates. It now takes the geometric mean of the sensors' ratios.
With the city's evidence at round 30, that gives a prior of about 0.04 in place of 0.25. This is computed: the 64 nodes have too little evidence for either rule to remove the slot, and did not gain.

## Privacy

`benchmarks.reading_privacy.review --hidden-size 256 --budget-bytes 48000 --full-cohort`, with 128 groups throughout, 60 rounds and 1,200 iterations, on one seed each. The attack models the folding and the longer steps. The limit on the gain is 0.1.

| readings | spending | gain | membership AUC |
| --- | --- | --- | --- |
| radar, 100 | 8% | 0.069 | 0.87 |
| camera, 100 | 8% | 0.089 | 0.93 |
| radar, 50 | 60% | 0.063 | 0.79 |
| camera, 100, with the momentum of 0.85 | 20% | 0.049 | 0.88 |
| lidar, 100, with that momentum | 20% | 0.030 | 0.79 |
| position, 100, with single units and whitening; 40 rounds and 800 iterations | 20% | 0.031 | 0.70 |

The unusual situations and the attacks on sections were not rerun. Sections are computed as before.

A restart spends the charge that a holder has reserved, which was 60% of the budget at each of the thousands of holders that are seldom members. Its draws are a hash of its id and the entry's index,
so it now reserves only if one of the next three would pass at twice its probability. A holder whose probability more than doubles can miss one turn.

## Next

[The main job's other rows](learning-rows.md) continues this entry.

1. The labels of the centre's roadside nodes are worth 2.7 points to `central`, and nothing to the log. An update from 45 rows is mostly their own overfit. Try one gradient from each of thousands of such nodes, summed over several rounds.
2. Calibrate blockage's threshold by the head's strength (half its held-out F1), and retrain the references with it.
3. At 0.1M and 800 bytes, averaging adjacent inputs gained 0.5 points in the fast model. The first steps could fold the inputs of a grid too.
4. Without label-rich nodes, position's encoder still never trains, since no holder has 64 readings. That city scores 78.0 at 0.1M on seed 2, from 77.6, which is 76% of the gap against a target of 80%.
   Lockstep leaves out the `local` encoders with which real nodes replace position's.
5. Screen with the real wide encoder and the real cohort rule. Both of position's defects were invisible in the fast model.
