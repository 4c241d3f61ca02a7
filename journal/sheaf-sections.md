# What a link carries: sections in place of sectors

This replaces the design of [sheaf-formulation.md](sheaf-formulation.md). Figures are gains in points over the same node's
uncoupled head on the same encoders, for heads with under 50 labels, on tuning seeds 1 to 4 and tuning sites. "Cached" is a
lockstep run on features of centrally trained encoders (beam 82.3, blockage 82.2 uncoupled). "Live" is the simulator at
round 50 of `district` (beam 75.2, blockage 81.1), or a lockstep run on that run's features. Reported figures are in
[docs/design/sheaf.md](../docs/design/sheaf.md).

## Problem

Sectors of a neighbour's head gained 3.8 on synthetic beams, nothing on blockage and nothing between real sites. They
served two tasks only, reached three hops at most, and expired in a partition, which cost poor nodes up to 11 points.

## Ceilings

The oracle takes the mean of other nodes' whole heads, with beams shifted to fit, as the prior, at its best strength.

| fleet | uncoupled | whole fleet | two hops |
| --- | --- | --- | --- |
| synthetic beam, cached | 82.3 | +4.5 | +5.7 |
| synthetic blockage, cached | 82.2 | +0.9 | +1.8 |
| synthetic beam, live | 75.2 | +7.7 | +9.3 |
| synthetic blockage, live | 81.1 | +0.9 | +2.0 |
| ray-traced beam, seeds 1 / 2 | 40.9 / 44.2 | +2.2 / +3.4 | +1.7 / +1.8 |
| ray-traced blockage, seeds 1 / 2 | 68.0 / 65.0 | +3.8 / +0.7 | +3.1 / +0.7 |
| 8 lidar nodes of 200 rows, top-1 | 37.0 | +4.1; +4.5 for one pooled head | +4.1 |
| 10 camera nodes of two passes, top-1 | 56.3 | +2.8; +3.7 pooled | +3.2 |
| 17 to 24 nodes with one drive of one DeepSense site, top-1 | 19.6 | +13.0; +21.2 pooled | +12.3 |

The ray-traced sites differ in geometry and sensor pose, so their heads have little in common. The lidar fleet's target
of 42 is above its ceiling of 41.5.

## Options for beams

| a section is | cached | live | notes |
| --- | --- | --- | --- |
| the metric W^T W of the ridge | +1.2 | | about what a smaller ridge gives (+1.0) |
| the head up to any rotation of its outputs, rank 8 / 12 | +0.9 / +2.9 | | mean of W^T W |
| the same by generalised Procrustes analysis, rank 10 / 14 / 20 | +2.4 / +3.4 / +3.2 | +3.9 | the map has 91 free parameters |
| the head up to a shift | +4.7 | | one link's history gives a working head to whoever guesses that the antenna faces the road |
| **7 harmonics, each up to a phase** | **+4.9** | **+9.2** | 7 parameters; 6 / 5 harmonics: +4.7 / +4.1 |

The free rotation was built and landed first, as one mechanism for all tasks. Wrong guess: that it would cost only the 1.3
points of the cached runs. On live encoders it cost 5, because their embeddings are noisier. Separate phases also absorb
the warp of a turned beam grid, which a shift does not.

Those runs penalised the distance from the section by twice the ridge. Each change alone, live: four times the ridge +9.5;
renewal 0.03 +9.1; no noise +9.4. At round 15 the gain is 6.1; with renewal 0.3 it is 5.7, and with half the noise 6.7.

The ray-traced sites need a weaker pull, since their own detail matters more (three seeds; worst tenth in brackets):

| penalty | synthetic | ray-traced |
| --- | --- | --- |
| twice the ridge | +9.2 (-0.3) | +0.4 (-1.8) |
| the same, confined to the 7 harmonics | +9.3 (-0.3) | +0.8 (-1.3) |
| and 9 harmonics | +9.2 (-0.3) | +0.8 (-1.3) |
| **the ridge itself, 7 harmonics** | **+8.7 (-0.1)** | **+1.0 (-0.8)** |
| and a fitted amplitude for each harmonic (not taken) | +8.6 (-0.2) | +1.0 (-0.6) |

A weak prior on the pull's weight (0.6, as strong as half a row) cost 0.6 against 0.9 and 3 rows: four blocks of 20 labels
are too noisy to do more than reject a useless section.

## Options for blockage, and for any other task

Two seeds of the synthetic city, live, and two of the ray-traced one. [sheaf-privacy.md](sheaf-privacy.md) has the leaks.

| a section is | synthetic | ray-traced | notes |
| --- | --- | --- | --- |
| the head up to a rotation, full rank | +1.1 / +1.7 | +0.1 / -0.8 | shows the local obstacle |
| the same at rank 1 | +0.3 / +0.7 | +1.2 / -0.3 | a working head up to its sign; worst tenth -2.6 |
| the mean label | 0.0 / 0.0 | +0.3 / -0.2 | |
| the mean features and label as 20 virtual rows | +0.4 / +0.4 | -0.2 / +0.2 | |
| the horizons' covariance | 0.0 / -0.1 | +0.5 / 0.0 | |
| the features' covariance | -0.3 / -1.5 | -1.0 / -0.4 | |
| the fleet's prevalence for the threshold | 0.0 / -0.7 | -1.0 / -1.6 | |
| the metric W^T W | +0.6 / +1.3 | +0.4 / +0.6 | its first eigenvector is a working head |
| a subspace without weights, rank 10, step 20 | +0.9 / +1.0 | -0.3 / +0.2 | |
| **the same, rank 12, step 8** | **+0.5 / +0.8** | | less of the site |
| control: half the ridge, no message | +0.1 / +0.7 | +0.7 / +0.1 | |

The control shows that a better local ridge would take much of this gain. The subspace's variances (4 and 0.4) keep the
prior's trace within a third of the ridge's.

## Diffusion

Considered and not built: flooding the richest nodes' sections, which publishes those sites; a token that collects 16
contributions on a random walk, which takes 30 rounds; and links that each carry a fixed third of the outputs, on which a
geometric graph of degree 6 does not percolate. With the free rotation, renewal 0.05 / 0.1 / 0.2 gave +3.4 / +3.9 / +3.6,
and a mass limit of 1,000 in place of 200 gave +3.7.

Full noise in every round made poor nodes in fleets of one or two contributors fluctuate by over 2 points: 4 of 6 long fault
schedules had a regression. With the noise scaled by the square root of the node's fraction of the section, 1 of those 4
still had one, of 2.2 points. A wiped node that is catching up contributed heads of untrained encoders, so it now only relays.

A side that was cut off renewed its section from its own few sites, and lost up to 7 points (fault seed 65: 70 to 63). The head
is now pulled toward an anchor, which stops following a section whose mass has fallen: 70 to 70. Writing that test showed a
second fault. A contribution echoed the section where the node had no labels, so noise accumulated there, and after 400 rounds
the coupled error was 1.8 times the uncoupled one. Limiting the echo to 0.8 removes that, and changes the gain by 0 to +0.2.
Blending the best rotation and reflection of a harmonic, which could flip on 10 labels, changes it by under 0.2.

## A shared antenna

| change, each on top of the previous one (one drive per node, four sites, lockstep) | top-1 gain |
| --- | --- |
| rank-7 factors, weight from held-out blocks | +5.0 |
| prior weight 1 in place of 0.9, and evidence discounted by the autocorrelation | +7.4 |
| full rank, with no byte limit | +15.7 |
| **full rank, in blocks of rows that take turns** | **+13.5** at 30 rounds |

The common head is small, as a mean of heads that each cover a part of the road. A tenth of the node's own head therefore
outweighs it. Low rank suited the wide sectors of the first design, but sharpened targets over 64 beams need about 20.

### No head on any link

Those blocks were a whole head, and promise 3 has no exception. Unrotated harmonics would be a projection only in name: for
32 beams of an 8-element array they are the head. So listed peers now get the same messages as others, and the key only
strengthens the receiver's pull. On 16 nodes of 50 consecutive labels (four sites and seeds, 30 rounds, linear heads), the
sheaf gains 0.2 points of top-1 without the key. With 30 times the penalty and the discounted evidence above it gains 1.5,
but that discount raised the error on four drives without a common scene to 1.7 times the uncoupled one. The penalty alone
gives 1.05 there, and was chosen. **Most of the 13 points are lost:** a node cannot align a section with scenes that it has never seen.

## Not gained: one site without `shared_antenna_peer_ids`

The lidar nodes gain 0.0 from any section that conceals which output a direction belongs to. Fitting that map to 200 labels
of 256 classes is as noisy as fitting the head. A section that names the outputs is a working head, which the privacy limit
forbids. The encoder's objective matters more. In 600 AdamW steps of a small CNN, with own heads / the mean head:

| objective | top-1 |
| --- | --- |
| each node's leave-one-out error, as in the product | 27.3 / 34.0 |
| cross-entropy with one shared head | 31.4 / 35.0 |
| leave-one-out error around the mean head, ridge 10 | 36.0 / 36.6 |
| leave-one-out error plus cross-entropy against fixed random class vectors | 36.0 / 39.8 |

The last needs no message, but assumes that a class means the same on all nodes, which is false for turned antennas. In the
simulator it failed: 26.6 against 31.8 (seed 1, round 60, weight 0.3, not tuned). Neither `encoder.privacy=off` (31.6) nor four
times the budget (31.8) moves that fleet, while central training with the product's own objective and per-node heads scores 51
(seed 101). So its bottleneck is the encoders' optimiser, not the heads.
