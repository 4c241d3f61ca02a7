# The kernel heads

[memorised-rows.md](memorised-rows.md) has the later changes: a head on the readings, the rate of the stepped weights, and another gate.

## Problem

On the ray-traced city the mesh stopped at half of the gap to a central trainer, and its data-rich nodes scored below
training alone. One encoder for all sites cannot make every site's labels linear in 48 features. A design study showed
that Gaussian kernels in the head, and a second head on the node's own local steps, gain about 8 points there.

Unless stated, a figure is the mean score over seeds 1 to 3 on recorded lockstep trajectories of the encoders, so two
rows differ only in the head. Camera, lidar and sites are top-1. Differences under 0.3 are noise.

## Which parts

Round 10 / round 30, with 30 tuning steps, exact kernels, sketches of 256 values, and no sheaf or code head. `district`
has two seeds and every second node. Each row below the second changes one thing from the second.

| head | city | `district` | camera | lidar | sites |
| --- | --- | --- | --- | --- | --- |
| linear | 56.3 / 60.7 | 78.8 / 82.0 | 51.1 / 58.4 | 28.4 / 31.0 | 44.2 / 44.3 |
| kernels on the embedding, the hidden layer and the readings | 64.1 / 66.8 | 78.8 / 82.3 | 53.6 / 59.0 | 31.8 / 32.8 | 49.0 / 49.5 |
| **and the mean with a head on the stepped weights** | **65.5 / 68.8** | 79.0 / 82.4 | 54.2 / 59.1 | 31.6 / 33.3 | 50.1 / 50.2 |
| the same with the first head's hyperparameters | 65.4 / 68.5 | 78.8 / 82.3 | 54.1 / 58.7 | 31.8 / 33.6 | 49.6 / 49.8 |
| one head on weights halfway to the stepped ones | 65.0 / 68.1 | 79.2 / 82.5 | 54.1 / 58.8 | 31.1 / 32.3 | 49.6 / 50.2 |
| no hidden layer | 63.3 / 66.9 | 79.0 / 82.3 | 53.1 / 59.0 | 31.3 / 32.3 | 47.9 / 49.3 |
| no readings | 63.9 / 66.3 | 78.8 / 82.3 | 52.6 / 58.5 | 31.3 / 32.4 | 49.2 / 49.3 |
| the embedding only | 62.6 / 66.1 | 79.0 / 82.4 | 52.4 / 58.9 | 30.3 / 31.6 | 48.2 / 49.1 |
| sketches of 64 values | 63.9 / 66.6 | 78.8 / 82.2 | 53.5 / 58.8 | 31.5 / 32.6 | 49.0 / 49.5 |
| 256 inducing points | 63.9 / 66.8 | 78.8 / 82.3 | 53.6 / 59.0 | 31.8 / 32.8 | 48.9 / 49.4 |
| 128 inducing points | 63.7 / 66.6 | 78.7 / 82.2 | 53.6 / 59.0 | 31.3 / 32.4 | 49.0 / 49.3 |
| no tuning | 62.7 / 65.8 | 79.0 / 82.1 | 53.5 / 57.6 | 31.8 / 32.8 | 48.1 / 48.3 |
| tuning by marginal likelihood | 63.6 / 66.3 | 78.9 / 82.1 | 52.8 / 58.3 | 32.1 / 33.3 | 49.1 / 49.1 |
| a sum over the sensors, not a product | 62.9 / 65.6 | 78.9 / 82.3 | 53.6 / 59.0 | 31.8 / 32.8 | 49.0 / 49.5 |

The product takes 192 inducing points and sketches as long as the embedding, so all layers are one tensor and a
prediction is one batched product. A fit is then linear in the rows, and the stored head has a fixed size: 55 kB for each
sensor, head and task in float16, plus 2 bytes for each stepped weight. The mean on the city is 300 kB a checkpoint.
One head on halfway weights would save the second encoder pass for 0.7 points, but the node would never serve the shared encoder.

Wrong guess: that a heavier tail would help. Laplace, Matérn and rational quadratic kernels were within 0.5 points of
the Gaussian on all datasets, and mostly below it.

## In the product

City, round 10 / 30, with the code head. Each row changes one thing from the best earlier one.

| change | score |
| --- | --- |
| no kernel | 57.3 / 61.2 |
| both heads; the stepped weights are the served ones plus an averaged delta | 64.5 / 67.8 |
| without the stepped head (seeds 2 and 3) | -1.2 / -1.3 |
| without the code head (seed 2) | -0.5 / -0.5 |
| 1.7 deltas, and an average of the whole weights at the rate 5 / (5 + age) | 65.3 / 68.4 |
| the gain that keeps a kernel on is relative to the explained variance | 65.5 / 68.6 |
| a prior precision of 0.7, not 2 (8 loses 1.3) | 65.9 / 69.0 |
| a small node's kernel stays on | 66.3 / 69.3 |
| 320 inducing points | +0.0 |

The code head stays. It gains 0.5 on the city, and between real sites its table is the sheaf's whole gain.

The tuning takes 8 sqrt(n) steps in n rounds, and starts again after an edit of the samples. Its gradient is written out, and
a test compares it with autograd.

## Missing sensors and the sheaf

A row that lacks a sensor is unlike every centre, and the linear part of a joint fit is weak by itself. So the kernel is
fitted on the most frequent set of sensors, and other rows get the linear head, as before. The prior mean was the sheaf's
change to the linear head. That was too little at first: see below.

## With the new shared encoder

The later figures use the factorised encoders and preconditioned steps, and replay the sheaf's output too. `district` has one
seed and every second node, and "small" is its half with fewer labels. Cells are round 30.

| change | city | `district` | its small nodes |
| --- | --- | --- | --- |
| no kernel | | 84.1 | 81.3 |
| the heads as above | 70.5 | 82.8 | 79.0 |
| 1.0 deltas | 70.1 | 83.6 | 80.4 |
| and the prior mean under which the ridge gives the coupled head | 70.2 | 84.0 | 81.0 |
| or the coupled head itself as the prior mean | 69.2 | 83.7 | 80.3 |
| or a kernel weight of at most 0.6 (city: seed 2) | -0.9 | 84.1 | 81.0 |
| or ten times the weight on held-out rows in the tuning | | 83.1 | 79.5 |
| **that prior mean, and deltas times 3.5 x the unexplained variance, up to 1.7** | **70.5** | **84.1** | **81.1** |

The sheaf's change to the linear head lies only in the directions that the labels leave open. Around it, the Gaussian part
took over the other directions without the section. Adding the variance that the inducing points miss to the ridge gained nothing.

## When a kernel drops out

The kernels cost `district` 20 ms a node and round in the first 30 rounds, add a second encoder pass to a prediction, and gain nothing there.

| rule for the weight | what happened |
| --- | --- |
| the shared kernel's leave-one-out gain is 2 to 4% of the variance | City -0.5, and lidar -0.9, where little is explained at all. |
| 3 to 6% of the explained variance | In fleets of 2 or 3 nodes the encoders memorise the rows. The kernel left at round 20, with 2 to 3 points. |
| and a credit of 12 / rows | It ignored the stepped head, and switched off gains of up to 28 points. |
| the gain of both heads' mean | On for every node of `district`. |
| **20 to 40%, a credit of 400 / the encoders' labels, or a significant gain in the score** | On for about half of `district` at round 30, mostly its smallest nodes, and for 92% or more of the city (measured with a credit of 300). |

The rich nodes of the city gain 9 points of beam score from only 20% more explained variance, so the score counts too. A
kernel of weight 0 is tried again in rounds 1, 2, 4, 8 and 16, and then in every 32nd.

## A lone node on raw positions

`python benchmarks/lone_node.py DIRECTORY`. Cells are the mean / the least gain over five nearest neighbours.

| head | top-1 | score |
| --- | --- | --- |
| linear and code head (seed 1) | +0.4 / -8.6 | -3.1 / -18.2 |
| kernels | +0.3 / -6.6 | -1.8 / -16.4 |
| **a prior width of 6 on the readings** | +1.1 / -5.3 | 0.0 / -7.3 |
| a rational quadratic kernel, width 4 | +1.0 / -5.4 | -0.3 / -7.3 |
| that with all priors scaled by the rows' independence | +1.0 / -5.4 | +0.3 / -7.9 |

A new drive has another position error, so it lies beside all training rows. Leave-one-out cannot see that, and only the
prior decides what happens there. The narrower prior costs the city 0.2 points.

## The code head's weight

It was chosen against the kernel's leave-one-out outputs, which the tuning flatters. On a node with 20 labels it fell from
0.54 to 0.16 over five restarts, and the score from 58 to 40. Those outputs now count by 1 - 2 hyperparameters / rows,
which gives that node the linear head's comparison again. The city's score does not change.

## Results on fresh seeds

Before that last change. `sheafmesh simulate tuning.toml --seed N`, cut to 30 rounds; the references have the same heads.

| seed | round 5 | 8 | 15 | 30 | `local` | `central` | gap closed | worst tenth below `local` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 63.4 | 66.0 | 68.2 | 68.7 | 61.5 | 70.6 | 79% | 5.9 |
| 202 | 65.7 | 67.7 | 68.5 | 69.3 | 63.1 | 70.8 | 81% | 6.9 |
| 203 | 63.5 | 64.7 | 66.1 | 67.4 | 61.3 | 69.7 | 73% | 8.8 |

That misses the target of 90%. Both ends have the same head, so the rest is the shared encoder's. Two of the runs break the
2-point regression limit, first with a group of one rich node and by 2.0 and 2.1 points.

| check | result |
| --- | --- |
| `lone_node.py`, seeds 201 to 203: mean / least gain | top-1 +0.8 / -7.4; score +0.1 / -9.6 |
| `sheaf_sites.py codebooks`, seeds 101 to 104: the sheaf's gain at 10 / 20 / 40 labels | +6.3 / +5.4 / +2.8 |
| `sheaf_ablation.py tasks` on the city, seeds 201 to 203, 30 rounds: when the other task joins | beam -1.3, blockage +0.7 (were +2.3 and -8.8) |
| `long_faults.py --no-faults`, seeds 0 to 31: fleets over the 2-point limit; mean score from round 50 | 6 and 76.2; without kernels 4 and 74.8 |
| ten cameras, top-1 at round 20, seeds 1 to 3 | 58.9; without kernels 59.1 |

## Not solved at that time

A lone node whose encoder only memorises (an embedding table on quantised positions, 200 rows) scores 71 in its first round
and 46 from the twelfth, against 20 and 40 with the linear head. Its leave-one-out error falls, so the tuning moves from the
readings to the embedding. Thirty times the weight on held-out rows ended at 55, and costs elsewhere (above). The next thing
to try is a third head on the readings alone, weighted on the held-out rows.

The same credit costs a lone synthetic node with 600 rows 0.7 to 2.1 points of beam score at round 60 (84.1 to 86.4, against
85.6 to 87.1 with the linear head; three draws). It gains 24 in the first round and breaks even near round 15. The credit
cannot tell this node from one whose kernel gains; only its held-out rows could.
