# Rounds to the target, against release 0.4.0

## Problem

One run of `district` on real processes took 16 rounds, where release 0.4.0 had taken 9 to 13. The ray-traced city was 0.8 points lower, and one
lidar seed 2.4. A run's score varies by about 0.7 points with any change of its random draws, so those few runs could not name a cause.

All figures are means on the same seeds, and simulated unless marked. They also tuned; [the docs](../docs/performance.md) report other seeds.

## The size of the regression

| | 0.4.0 | 5c5fd2d4 | with first factors of 1,240 bytes again |
| --- | --- | --- | --- |
| `district` on real processes and an idle machine, rounds to the AdamW target | 13, 10, 13 | 14, 11, 13 | |
| `district`, 12 seeds, round 10 | 81.5 | 81.4 | |
| Real lidar on a third of the test rows, 18 seeds, round 12 | 44.0 | 47.1 | 50.1 |
| The same, 15 seeds, round 25 | 53.6 | 53.4 | 53.6 |
| The same, 15 seeds, round 35 | 54.7 | 54.1 | |
| The same, 6 seeds, round 35 | 54.5 | 53.7 | 54.8 |

So the 16 rounds did not recur on an idle machine, and the smaller first entries explain the lidar.

## A new log's snapshots

A log's evidence grows to at most `(4 n)²` after `n` entries. `district` has 7,500 labels a sensor, but until round 12 its evidence was that of a small
fleet, and so was the prior of its [snapshots](mixture.md). That prior now follows the evidence that the logs will reach. Nothing changes below 2,000 labels.

| points that the mixture loses against the current model | round 8 | 10 | 12 |
| --- | --- | --- | --- |
| `district`, seed 1, before | 0.4 | 0.6 | 0.5 |
| **after** | 0.0 | 0.0 | 0.0 |
| the ray-traced city, seed 2, before; after | | | 0.4; -0.1 |

`district` gains about 0.4 points a round there. A prior that falls with the fourth power gained nothing more.

## The ray-traced city

Round 12, with the larger first factors and before the change of the prior.

| variant, by itself | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| release 0.4.0 | 73.3 | 73.6 | 72.5 | 74.0 |
| **the defaults** | 72.3 | 72.2 | 73.1 | 73.5 |
| the current model without its snapshots | 72.4 | 72.6 | 73.6 | 73.2 |
| no [consistency loss](cross-sensor.md) | 72.6 | 73.2 | 72.6 | 74.2 |
| no thinning of [scenes](scene-count.md) | | 73.1 | 73.2 | 73.5 |

The consistency loss costs 0.4 points here, and cost 0.6 on three earlier seeds. It stays, since it gains beam-only lidar nodes 41.
**Wrong guess:** that thinning still matters. On seed 2 it removes under 3% of the readings.

## What did not speed up the streams

`label-stream` in lockstep, with entries of 1,400 bytes and 8% of the contributions lost; seeds 1 to 3.

| variant, by itself | round 10 | 15 | 20 |
| --- | --- | --- | --- |
| **the defaults** | 60.7 | 68.8 | 72.3 |
| no privacy noise | 66.9 | 72.1 | 74.2 |
| every reliability is 1 | 61.3 | 68.9 | 72.3 |
| weights in proportion to the labels, not their root | 60.7 | 68.2 | 71.6 |
| a step size of 0.4 / 0.8 | 60.2 / 60.6 | 67.4 / 68.3 | 71.3 / 72.1 |
| a weight decay of 0.045 / of 0.11 with a limit of 0.24 | 60.7 / 61.9 | 68.6 / 68.8 | 71.7 / 71.6 |
| an outer momentum of 0.5 | 60.6 | 68.0 | 71.0 |
| a local step norm of 0.3 / 1 | 60.0 / 60.2 | 67.7 / 67.4 | 70.4 / 71.1 |
| twice the local steps | 59.7 | 67.9 | 71.7 |
| a relative ridge of 2 | 61.8 | 69.8 | 72.1 |
| an alignment weight of 0.1 | 60.9 | 68.5 | 72.2 |

So the constants are at an optimum, and the noise is the limit for 20 nodes.

For 100 such nodes the limit is the network. Seed 1 scores 81.3 at round 25 in lockstep, and 73.9 to 76.5 in three simulations. Its holders are 13 hops from their
sequencer on average, and single links separate large parts of the mesh. Without training, 34 to 65% of the holders count in an entry, and about half of all
contributions are late. Late sums also keep the factors near 825 bytes, which by itself costs 1.1 points in lockstep.

Some entries have no weight because the sequencer discards the sum while its survey lacks most holders, so as not to use up the rate schedule. A variant discarded it only if
the sum had under half the usual weight too, and did not shrink the first 24 entries for late sums. On 30 seeds of `label-stream` it changed round 20
by under 0.1 points, and it was the lowest of those three simulations. It was dropped.

## On fresh seeds

At fd7e9ea0, seeds 601 to 603 did not confirm that the regression is gone. Each value is relative to release 0.4.0 on the same seed.

| fleet | points at the end | rounds to the AdamW target |
| --- | --- | --- |
| Real cameras, 25 rounds | -0.3, 0.5, 0.4 | 1, -2, 0 |
| `district`, 20 rounds | -0.4, -0.5, -0.7 | 1, 1, -1 |
| `district` on real processes, with 8 cores in place of 20 | -1.0, -0.7, -1.3 | 1, 1, 3 |
| The ray-traced city, 25 rounds, shortly before that commit | -0.1, -2.2, -1.0 | |
| `label-stream`, 35 rounds | 4.1, 3.3, 3.9 | 21, 27 and 26, where 0.4.0 misses it |

Real lidar ran only on seeds 201 to 203, without new references. Two hold their recorded target in rounds 20 and 25, and the third is 0.9 points short.

## `district`: the output sides' noise, and sensor noise

Lockstep shows the regression without a network, verifier or mixture: 80.8 and 82.2 at round 20 of seeds 1 and 2, against 81.5 and 83.0.
The next table is lockstep with entries of 1,300 bytes, no losses, and heads fitted only in the scored rounds. Differences under 0.3 are noise.

| variant, by itself | seed 1, round 10 | seed 2, round 10 | 20 |
| --- | --- | --- | --- |
| none | 78.4 | 80.2 | 81.3 |
| the output sides' noise of 0.4.0, which [leaks](stream-privacy.md#the-leak-near-50-samples) | 78.8 | 80.4 | 81.8 |
| no Wiener filter; half weight at an SNR of 1 | 78.4; 78.3 | | |
| a weight decay of 0.04 / 0.12 | 78.8 / 78.0 | | |
| a step size of 0.8; a relative ridge of 2; a residual that keeps 0.8 | 78.5; 78.5; 77.9 | | |
| half of the factor's core kept; the core removed before quantisation | 78.6; 78.5 | | |
| local steps scaled by 0.3 outside the round's subspace / and in its core | 79.1 / 78.5 | | |
| input dropout of 0.25 on wide readings | 79.0 | | |
| input noise of 0.6 / 1 standard deviation on wide readings | 79.0 / | 80.7 / 80.3 | 82.2 / 81.9 |
| 0.7 times the readings' own white noise | | 80.8 | 82.1 |
| the same, only where that is over a quarter of their variance | | 80.7 | 82.0 |

The privacy noise explains about half of the loss, and must stay. The last row was 773b7d2f. Neither the subspace nor a lower decay added to input noise.
A noise of 0.8 deviations changed `label-stream` by 0.3 and 2.1 points at round 20, and by -1.7 and 0.7 at round 10.

| ten MLP nodes, round 20, mean of seeds 1 to 3 | no noise | noise without the gate |
| --- | --- | --- |
| real camera frames, scaled to 15 by 20 | 86.2 | 85.9 |
| blockage from real powers | 78.0 | **76.3** |
| 96 independent Gaussian features | 40.2 | 41.9 |

Hence the gate, whose range was set between those powers and the synthetic radar. **No real recording is known to gain from this noise.** It repays the loss on our own generator only.
**We removed it again:** with it, a small node of the fault-free fleet with seed 34 lost 6.9 points, and without it under 2. We did not find out why.

## The ray-traced city: the blockage features

These runs have the layout of `holdout.toml` on 18 tuning sites, with 200 test rows each. Simulated, round 20; points, then beam and blockage.

| variant | seed 1 | seed 2 |
| --- | --- | --- |
| release 0.4.0 | 72.4; 69.9, 78.3 | 78.6; 77.7, 80.7 |
| a5e00e82 | 70.1; 70.8, 74.2 | 78.3; 78.5, 78.9 |
| no consistency loss | 71.5; 68.7, 78.8 | |
| none on nodes that have every task | 71.2; 69.5, 77.0 | 78.4; 77.1, 80.2 |
| **its ridge map has a beam head's feature scales** | 71.6; 70.8, 77.0 | 78.8; 78.7, 79.6 |

The mean hid a trade: the loss gained on beams, and cost nodes with few blockage labels up to 13 points. Its map used the whole embedding, including the quarter that
blockage heads favour. The last row also has a later rule for the served average under fresh labels. Beam-only lidar nodes keep their gain: 56.1 and 59.4 in lockstep, from 57.8 and 56.3.

In lockstep at round 12 of seeds 1 to 3, half the consistency weight changed the mean by -0.2, the output sides' earlier noise by 0.2, and no alignment term with less pixel noise by 0.1.
**Wrong guess:** that round 12 shows this regression. On seed 1 it is 0.2 points there, and 2.3 at round 20.

## Fresh seeds with both changes

**The regression is not gone.** Simulated at 773b7d2f, relative to release 0.4.0. The third seed of each fleet did not finish on the busy machine.
These runs have the input noise, so `district` may now be lower still.

| fleet, seed | points at round 10 | at round 20 | beam | blockage |
| --- | --- | --- | --- | --- |
| `district`, 711 | 0.3 | -0.2 | -0.2 | -0.3 |
| `district`, 712 | 0.1 | -1.0 | -0.5 | -1.4 |
| ray-traced tuning sites, 712 | -1.6 | -1.1 | -0.5 | -1.7 |
| ray-traced tuning sites, 713 | -0.2 | -0.5 | 0.5 | -0.8 |

In `district`, blockage nodes with under 18 labels lose 2.5 and 5.1 points, and those with 80 or more gain 0.7 and 0.5. That points to the
[threshold factor of 0.55](bugs/few-labels-fall-below-best.md#the-blockage-threshold-of-a-node-with-very-few-labels), which no list of candidates had.
With `FEW_ROW_FACTORS` of 1, lockstep gains 0.4 and 0.7 points at round 10 of those seeds. It is the largest known cause.

## Open

- That factor stays, since it limits the falls of promise 5 in small fleets. Untried: applying it only where the logs have little evidence, and its cost in the ray-traced city.
- The scene count takes independent ray-traced lidar frames for repeats. Two holders count 24 of 262 and 453 of 987, where 0.4.0 counted all.
- `district` has not run on real processes since these changes. There it lost another half point against its simulation, for an unknown cause, and took 14% more CPU.
- Nor have the holdout sites, the real cameras and lidar, or `label-stream` in the simulator. Neither change affects a node whose only encoder is a CNN.
- The lidar's new target, the 100 streaming nodes and the first hour of a slow day have no figures at fd7e9ea0, since those runs exceeded their timeout.
