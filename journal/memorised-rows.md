# Heads on rows that the encoders have memorised

## Problem

The kernel heads were tuned and switched by leave-one-out error. The encoders train on the same rows, so that error says
little about new ones: on a lone node it was 0.07 of the variance, and 0.52 on the test rows. Three wrong results followed.

| result | size |
| --- | --- |
| A lone node's served score fell as it trained. | Blockage from 82.3 to 78.6; with an embedding table as encoder, beams from 71 to 46. |
| The ray-traced city's rich nodes fell while their linear heads rose. | 83 to 79 and 87 to 82 in 30 rounds. |
| Small fleets lost over 2 points without a fault. | 32 of 120, against 18 with the linear head. |

## Method

Simulations recorded each node's shared weights, local steps and coupled head. Each head was then refitted from that record,
and its test outputs cached, so two rows of a table differ only in the head. The code head is left out. The replay of the
served model reproduced the simulation within 0.3 points, except between real sites, where the code head adds 3.

## A head on the readings

Round 30, or round 20 for `district`. The city has seeds 1 to 3, `district` one seed, and the others two or three.
"Table" is the lone node with the embedding table, from its first round to its twelfth.

| head | table | city | `district` | camera | lidar | sites |
| --- | --- | --- | --- | --- | --- | --- |
| linear | 20 to 34 | 64.2 | 83.4 | 58.7 | 42.7 | 48.3 |
| shared and stepped kernels, as before | 73 to 50 | 70.8 | 83.4 | 58.3 | 44.1 | 52.8 |
| no tuning | 60 to 41 | 69.9 | 83.4 | 56.8 | 44.4 | 51.4 |
| tuned on the untrained encoder's features | 72 to 57 | 69.6 | 82.9 | 54.7 | 44.6 | 52.2 |
| the readings alone | 75 | 51.5 | 49.5 | 36.3 | 22.5 | 49.6 |
| the mean of all three | 74 to 64 | 70.6 | 81.9 | 57.3 | 44.3 | 52.9 |
| the readings' weight from the untrained rows | 76 to 76 | 71.3 | 83.1 | 58.0 | 44.2 | 52.6 |
| **and no readings in the other two kernels** | 74 to 75 | 71.3 | 83.1 | 58.2 | 44.2 | 52.6 |
| and the shared head's tuning for the stepped one | 74 to 75 | 71.0 | 83.1 | 57.9 | 44.3 | 52.4 |
| and no tuning of either | 75 to 75 | 70.7 | 83.0 | 56.0 | 44.2 | 52.0 |

The heads must be fitted apart. In a joint fit a memorised feature explains the labels, and leaves the readings nothing to learn.
The weight is a least-squares one, since squared error over all outputs resolves far more than a score on 2 to 70 rows.

| other options | result |
| --- | --- |
| A prior of 15 rows, not 5 | City -0.1, camera -0.5. |
| A head on the untrained encoder in place of the readings | The same on the city, 2 less on the table, and a third encoder pass. |
| The untrained rows also weigh the stepped head against the shared one | City +0.1, but 9 of 30 small fleets fail, not 5. |
| Correlated rows count less | Sites +0.3, camera -0.3. |
| A prior weight of 0.5 x the readings' explained variance, **or of 0.5 x its square** | The square gains `district` 0.3 at round 10. A prior of 0 loses 0.1 on the city, and leaves a node under 12 rows without the head. |
| **The prior is at least the leave-one-out weight against the shared head** | No change on these. It is for an encoder that is too narrow to learn the task. |
| The references ignore the untrained rows, on which their encoders have trained | `local` +0.1 and -0.1, `central` 0.0 and -0.1 on seeds 1 and 2, so they keep the node's rule. |

## What moves in a small fleet

Fleets of 120 over the 2-point limit, and the mean score at round 70.

| head | fail | score |
| --- | --- | --- |
| the served model | 32 | 75.5 |
| linear | 18 | 73.9 |
| the shared kernel alone | 22 | 74.8 |
| the stepped kernel alone | 47 | 75.3 |
| the blockage outputs of round 5 for ever | 10 | 74.6 |
| the stepped head's outputs averaged at a rate of (12 / round)^2 per five rounds | 6 | 75.7 |
| all outputs averaged so | 6 | 75.7 |

So the stepped weights were what wandered, and averaging them for longer costs nothing. Wrong guess: that the tuning was the
cause. Without it 32 fail.

| rate of the stepped weights' average | fail | city | `district` | lidar |
| --- | --- | --- | --- | --- |
| 5 / (5 + age), and at least 0.05 | 30 | 71.3 | 83.6 | 43.8 |
| its square | 13 | 71.2 | 83.3 | 43.0 |
| that, and the average moves with the shared weights | 11 | | | |
| its square plus the shared weights' movement | 17 | 71.2 | 83.7 | 44.0 |
| half of that movement, and no tuning after round 10 | 11 | 71.2 | 83.7 | 43.9 |

In the product, the slow tail of the square still cost 3 to 4 points between rounds 20 and 90. The tuning now takes its steps from
the same rate. Rows below are simulations of 16 fleets that had failed at some commit, and replays of the city and lidar at round 30.

| rate | fail | city | lidar |
| --- | --- | --- | --- |
| (8 / (8 + age))^3 + movement | 6 | 71.6 | 43.8 |
| with the movement squared | 4 | 71.4 | 43.0 |
| that, and steps from the served weights, not the trained ones | 4 | | |
| that with 5 in place of 8 | 2 | 71.2 | 42.3 |
| no movement | | 71.3 | 42.7 |

The product has 6, and counts a small movement by 1 - 600 / the encoders' labels. So a large fleet's heads follow its encoders, and a
small fleet's do not. Lidar is a small fleet that does learn: in simulation the square costs it 1.4 points at round 30 (45.5 to 44.1,
seeds 1 to 3). The city gave 70.5 and 70.6 on two seeds, and `district` 83.6 and 83.5 on three.

A restart discarded the average and its age, which cost 2 to 10 points for some rounds. Both are now in the checkpoint.
A first rule for a jump of the encoder compared its movement with its distance from the stepped weights. A node that trains alone
moves by that distance in every round, so its heads started anew every other round.

## The blockage threshold

A weak head's outputs lie near the threshold, where a small shift moves F1 by several points. At the threshold that maximises F1
the slope is 0, and that threshold is lower for a weaker head. Lowering it by 0.3 / sqrt(rows) gained the city 0.5 at round 5 and 0.2
at round 30, and small fleets 0.2. It cost `district` 0.1. Twice that cost `district` 0.7. The prior frequency of blockage, 0.1
in place of 0.24, has the same effect with no new rule.

A node with 17 labels still fell from an F1 of 57 to under 10, as the shared encoder trained on beams and all its outputs shrank below
the threshold. The threshold is now at most the quantile of the leave-one-out outputs that predicts blockage as often as it is labelled.
That raised the node from 16 to 35 at round 30, and changed the city and `district` by 0.1 at most. A limit of the mean plus half a deviation
gained 0.3 more on the city, but a weak head would then predict a rare blockage on a third of the rows.

## When the kernels drop out

The earlier gate compared the kernels with the linear head, so it had to fit them again and again, and it flipped on ray-traced
nodes: without it the city gained 0.3, and its largest loss fell from 1.3 to 0.9 points. The kernels do gain `district` 1 to 3 points
up to round 10, and 0.3 at round 20. Their gain follows the variance that the linear head leaves, which costs nothing to know.

| gate | the city's loss at round 30 | `district`'s fits that remain at round 20 |
| --- | --- | --- |
| the earlier one | 0.14 | 46% |
| unexplained fraction + 400 / the encoders' labels, from 0.3 to 0.4 | 0.07 | 45% |
| from 0.35 to 0.45 | 0.18 | 22% |
| 800 / labels, from 0.5 to 0.6 | 0.23 | 10% |
| 400 / labels and the untrained rows' excess error, from 0.4 to 0.5 | 0.13 | 19% |

The product has 600 / labels, from 0.37 to 0.45, which costs the city about 0.1. The stricter gates rely on the city's few labels, and would
switch off gains of 10 points in a large one.

That gate alone was wrong. On the audit's clean data the linear head explains 83% and the kernels still halve its error, so a node fell from
96.5 to 93.4 as the log's evidence grew. Kernels now also keep the weight that their gain on the untrained rows earns, from 13 to 23% of the linear
head's error. That needs their fits, so it can keep them but never brings them back. It changes the replays by 0.1 at most.

## With the later local optimizer

Its deltas are 1.5 times as long. Round 30, or 20 for `district`, with no gate.

| scale of the delta | city | `district` | camera | lidar | small fleets |
| --- | --- | --- | --- | --- | --- |
| **as before** | 72.1 | 83.8 | 59.1 | 53.5 | 76.9 |
| 0.65 times | 71.7 | 84.0 | 59.2 | 53.9 | 76.9 |
| 1.4 times | 72.2 | 83.3 | 58.9 | 53.0 | 76.8 |
| 1.2 for every node | 71.8 | 83.9 | 58.9 | 53.8 | 76.8 |
| the shared kernel alone | 69.6 | 84.2 | 59.7 | 54.3 | 76.5 |
| the linear head | 67.0 | 84.3 | 60.0 | 40.5 | 75.9 |

The cameras stay a point below their linear head. On seeds 1 to 8 at round 20, in simulation, with the first change in all rows:

| change | top-1 | verdict |
| --- | --- | --- |
| **The readings' prior weight times the rows' independence** | 58.4, with about the same tuning steps | Kept. It gains 0.3 in replay, and `lone_node.py` does not change. |
| Tuning steps by the root of the rate, at most 4 / 8 a round | 58.6 / 58.7 (six seeds) | Not kept. With 4, `test_consecutive_copies_do_not_raise_the_score[30]` fails by 0.5 points. We did not establish whether that is bias or chance. |
| The first of those, and half the credit in the gate | 58.6 | The kernels stay on for 80% of the cameras. |

With 3 in place of 6 in the rate, 3 of 16 hard fleets fail in replay, against 5. In simulation 9 of 102 failed, against 12 of 116, and lidar
loses 0.8 in replay, so 6 stays. In the failures that we decomposed, the linear head mostly falls too, between rounds 5 and 30: the shared encoder
moves away from a poor node's task, and the stepped head can hold only its own half.

## Results

| check | before | after |
| --- | --- | --- |
| `long_faults.py --no-faults`, seeds 0 to 119: fleets over 2 points, and the largest loss | 29 and 9.4 | 11 and 5.0 at 76bcbf6; 7 and 6.2 with the earlier local optimizer, by a script that scores the same rounds |
| `lone_node.py`, seeds 201 to 203: mean / least gain in score, and in top-1 | +0.1 / -9.6, +0.8 / -7.4 | +0.7 / -7.6, +1.5 / -3.4 at 76bcbf6 |
| `district`, ms of `fit_heads` per node in rounds 1 to 10 / 11 to 20 / 21 to 30 (seed 1, simulated) | 45 / 38 / not run | 44 / 27 / 16 |
| `sheaf_sites.py codebooks`, recorded order, seeds 101 to 104: the sheaf's gain at 10 / 20 / 40 labels | +6.3 / +5.4 / +2.8 | +7.3 / +6.4 / +3.8 |
| `sheaf_ablation.py tasks` on the city, 30 rounds: beam and blockage when the other task joins | -1.3 and +0.7 (seeds 201 to 203) | -1.0 and +0.2 (seeds 1 to 3) |

## A lone node on raw positions

Two of twelve splits stay 8 to 9 points of score below five nearest neighbours, whatever the head. On the one-drive and three-drive splits
of seeds 1 to 3 the least gain is -9.6. It is -8.5 if the readings' weight stays at its prior, -8.9 with the readings alone, -8.4 with narrower
kernels as well, and -9.3 with a prior 14 times as strong. Top-1 is within 8 in all. None was kept, since a fixed weight costs the cameras a point.
With the later local optimizer, all twelve splits of those seeds give a mean gain of 0.3 and a least gain of -8.0.
