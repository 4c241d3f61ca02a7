# Counting scenes conservatively

## Problem

The privacy budget grows with a holder's distinct samples. Release 0.4.0 counted 1,200 noisy frames of 40 static scenes as 1,200, which
earns an unlimited budget ([the bug](bugs/unrecognised-static-scenes.md)). It had two rules for clusters: a gap in one row's sorted distances,
with equal labels; and a gap among the denoised principal components, if most other rows were in clusters too. A gap between single rows closes
when the noise nears the scenes' difference.

## Decision

`data/clusters.py` has one rule: an isolated cluster whose readings do not explain its labels is one scene. Isolation is measured between
cluster *means*, with the noise subtracted, in units of the cluster's largest standard deviation. Noise in 128 dimensions is far wider in total
than along any one of them, so this separates scenes whose rows overlap in distance. The candidates are the parts of Ward's dendrogram, refined by k-means.
The near-duplicate radius stays, as do the runs of a parked vehicle in `data/scenes.py`, which also steer retention.

The exceptions in `TrainingSet.remove_readings` are gone too. A repeated scene is thinned in every update that can reach a peer.

Counts on seeds 201 to 203; the constants were tuned on others. Readings have 256 values, and noise is relative to the scenes' deviation.

| readings | rows | 0.4.0 | now |
| --- | --- | --- | --- |
| 40 scenes, noise 1.41 | 1,200 | 1,200 | 41, 40, 40 |
| the same with random labels | 1,200 | 1,200 | 40 |
| 100 scenes, noise 1.41 | 1,200 | 1,200 | 107, 104, 98 |
| **200 scenes, noise 1** | 4,000 | 4,000 | 352, 322, 284 |
| 40 scenes, noise 1, gain from 0.6 to 1.4 | 1,200 | 1,200 | 42, 63, 56 |
| 5 scenes with varying gain and random labels | 600 | 600 | 5 |
| 40 synthetic lidar scenes, noise of 0.3 a value | 600 | 212, 138, 151 | 40 |
| **20 scenes of 5 frames, noise 1** | 100 | 100 | 47, 51, 46 |
| 40 scenes, noise 2 | 1,200 | 1,200 | 42, 39, 40 |
| **40 scenes, noise 3** | 1,200 | 1,200 | 1,200, 358, 35 |
| independent synthetic camera, lidar, radar, position | 600 | 598 to 600 | 598 to 600 |
| DeepSense 6G scenario 5, camera | 800 | 800 | 796, 800, 796 |
| its positions | 800 | 171, 148, 164 | 172, 148, 165 |
| scenario 3, masks | 800 | 726, 745, 749 | 773, 774, 754 |
| scenario 17, powers | 800 | 742, 773, 673 | 715, 703, **2** |
| scenarios 19 and 20, boxes | 800 | 187, 153, 153 | 159, 200, 208 |
| Raymobtime lidar | 800 | 800 | 800 |

The bold rows are the limits. A missed scene adds all its rows, so the error is upward. At noise 3 the scenes' eigenvalues are at the edge of
the noise's spectrum in the sketch.

## Cost

Sums over the nodes of three seeds (`district`: the first 40 nodes). Budgets that do not change cost no accuracy, so these fleets were not trained again.

| scenario | rows | distinct, 0.4.0 / now | rows that train, 0.4.0 / now |
| --- | --- | --- | --- |
| `district` | 94,620 | 94,574 / 94,599 | 94,608 / 94,616 |
| real cameras | 4,752 | 4,752 / 4,752 | 4,752 / 4,752 |
| real lidar | 4,800 | 4,800 / 4,800 | 4,800 / 4,800 |
| real sites | 5,406 | 3,756 / 4,068 | 4,956 / 5,307 |

A stretch of the blockage recording that has only an idle and a blocked state now counts 2, and such a node sends no update. Neither does one whose only rows
without an event are idle scenes. A count takes 10 ms at 100 rows, 50 ms at 600 and 0.4 s from 2,048 on, several times as long as before.
It is repeated only when a sixteenth of the rows is new, and thinning reuses its clusters.

## What failed

| attempt | result |
| --- | --- |
| A boundary around each cluster of an average-linkage dendrogram | 100 scenes at noise 1.41 counted 321, and scenario 3's masks 295 of 800. |
| Separation only along the line to each other cluster | In many dimensions every cluster is isolated: 60 independent lidar rows counted 2 to 18. |
| Separation only by the covariance's deviation from white | A moving object's 600 frames counted 426 to 462. Both measures are needed. |
| Merging the split halves of a scene within one partition | 40 scenes at noise 1.41 counted up to 208. Partitioning the remaining rows again is simpler, and better. |
| Assigning each row to the nearest scene or unclustered row | A few stragglers attracted a third of the rows: 40 scenes at noise 2 counted 344 to 479. Scenes now have a radius. |
| Weighting the principal components before clustering | The same purity. |
| A `chance_row_count` of 1.4 | 25 independent positions counted 16 to 25. |

## Lost returns of a lidar

The ray-traced city was not among the fleets above, and lost 3.1 points. Its range images have a small car, and 1% of their values are lost returns.
Two rich nodes counted 234 of 866 and 60 of 905 independent rows, and half of the rows did not train. Those spikes hid the car from the linear test of the
labels, and gave a cluster of under 40 rows a radius that took in 245.

The test now takes ranks, and is repeated on each scene's final members. Those nodes count about 850 and 750. Seed 201 rose from 64.4 to 66.2 at round 20, and
seed 202 from 69.6 to 69.8. A removed scene's rows can fall into another, so the test repeats until no scene is removed; that gained seed 204 another 1.2.
The tests of static scenes pass unchanged; the table above was not measured again.

## Low-contrast frames

[Night frames counted as one scene](bugs/night-frames-count-as-one-scene.md). A sketch keeps 128 of a frame's 10,800 dimensions, and so 1% of a vehicle's energy.
Sums of adjacent values keep most of it. So each scene whose labels vary is tested again, on up to 512 such cells (`data/dependence.py`).

Median z-scores over six nodes of DeepSense 6G scenario 5, at a quarter of the contrast with a noise of 4 levels. The threshold is 4.

| test | consecutive frames: 16 | 32 | 120 | random frames: 32 | 120 |
| --- | --- | --- | --- | --- | --- |
| ranks of the sketches, as before | 1.9 | 2.0 | 3.0 | 2.2 | 3.5 |
| ranks of all pixels | 3.4 | 5.5 | 16.6 | 3.1 | 13.7 |
| ranks of the cells | 4.3 | 7.0 | 14.6 | 2.5 | 11.0 |
| the same, with both sides partly whitened | 4.5 | 8.6 | 14.0 | 2.5 | 10.7 |
| **the cells without ranks, partly whitened** | 5.6 | 11.3 | 24.4 | 5.7 | 21.8 |

The last two rows use the variance under permutation. The product estimates it from the summed terms, which a few outliers cannot exploit.

Percentage of the shifted frames that are in no scene, before / now, with other noise:

| shift | consecutive frames: 16 | 32 | 120 | random frames: 32 | 64 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| night | 0 / 100 | 0 / 100 | 17 / 100 | 0 / 83 | 0 / 100 | 33 / 100 |
| fog | 17 / 83 | 33 / 100 | 100 / 100 | 0 / 83 | 33 / 100 | 84 / 100 |
| gamma 2.5 | 83 / 100 | 100 / 100 | 100 / 100 | 33 / 50 | 84 / 98 | 84 / 100 |
| inverted grey at half the contrast | 0 / 100 | 17 / 100 | 100 / 100 | 0 / 33 | 17 / 98 | 50 / 100 |
| **a tenth of the contrast, noise 6** | 0 / 0 | 0 / 33 | 0 / 67 | 0 / 0 | 0 / 0 | 0 / 50 |

No count changes in 29 kinds of static scenes on seeds 211 to 213, with equal or random labels.

Rejected without a run:

- **A cluster whose labels vary is no scene.** A frozen or idle camera has such labels, and its mean is a reading.
- **Consecutive labels are correlated.** So is fading at a parked vehicle, and independent night frames would stay one scene.
- **Limit only the cluster's mean.** It can be projected out of a linear first layer's update, but not out of a CNN's later layers.

Requests have no labels, so `model/reservoir.py` still leaves night frames out of a generation that also has frames of the day.

## Overlapping scenes

The scenes that are not isolated do leak. On 500 radar frames with a noise of 2.4 deviations, ICA gained 0.31 on 20 scenes and 0.17 on 40 (seed 1).
With 5 and 3 frames each and a noise of 1 deviation, it gained 0.08 and 0.04.

The first rule limited the count to the number of distinct sweeps. Every other kind of label leaked. Gains on 20 scenes in 500 frames, seed 1; a noise of 1.2 is about 3 deviations:

| readings, noise | index | blockage flags | 8 of 32 beams | sweeps that fade by 2 dB |
| --- | --- | --- | --- | --- |
| radar, 1.2 | 0.29 | 0.23 | 0.27 | 0.23 |
| radar, 2.4 | 0.15 | 0.09 | 0.13 | 0.11 |
| camera, 1.2 | 0.12 | 0.10 | 0.10 | 0.12 |
| lidar, 0.6 | 0.19 | 0.18 | 0.05 | 0.09 |

Positions gained at most 0.07 at any noise from 0.15 to 1.2 on seeds 1 to 3, so readings of under 32 values are exempt. **Wrong guess:** on seeds 711 to 713,
they gain 0.108 at a noise of 0.6.

`data/overlap.py` replaces that rule. It estimates the white noise from the median eigenvalue, and counts rows as one scene if their principal components above the
noise differ by no more than it. The count applies if the noise is 70% of the variance and a scene has 4 rows on average, or if smaller groups are clearly separate.
It does not apply if the labels are unrelated to the readings, if they depend on the white part, as with independent features, or if the rows are white as a whole.

Of 1,080 sets of 24 to 600 independent synthetic samples, one counted less than its rows: 44 of 50. The rule limited no set of 40 to 500 rows of the real camera, by day,
dusk or night, or of the blockage recording. Those two checks preceded a last change, which made the test for white rows stricter. In the ray-traced city, 1 of 38 counts changed, from 39 to 18.

| attempt | result |
| --- | --- |
| The labels' groups as one more partition for the test of isolation | Most sets at 2.5 deviations still counted 500. Isolation fails there, not only the clustering. |
| The number of distinct labels, for indices too | It cannot cover flags, which many scenes share, or labels that never repeat. |
| A limit on the noise fraction alone | Independent camera samples have 0.68 to 0.75, and over 0.8 in 30 rows. Lidar scenes that leak have about 0.75. |
| No least noise fraction | A moving object's 600 frames count 67 to 150. |
| The sketches alone | The real camera counted 2 at night and 15 to 27 at dusk. Its cells must overlap too. |
| Principal components without shrinkage | A row's own noise separates it from its repeats. 5 scenes in 60 frames and 10 in 150 gained up to 0.39. |

### A node without a budget

Independent samples of a few noisy classes cannot be told from such scenes, and lose their budget. Their node serves `local` encoders, which added their updates directly.
A node without peers has a private log, whose low rank, decay and average regularise. Untrained `local` encoders now get such a log too.

Top-1 of four nodes with 400 rows of 8 Gaussian classes (256 values, noise 3.5), on seed 1:

| | round 5 | 8 | 15 | 60 |
| --- | --- | --- | --- | --- |
| `encoder.privacy=off` | 97.3 | 98.3 | 98.5 | 98.5 |
| without peers | 92.7 | 94.7 | 94.8 | 95.0 |
| `encoder.sync=none` | 88.8 | 91.5 | 93.1 | 93.3 |
| no budget, direct updates | 86.8 | 85.8 | 91.5 | 93.1 |
| **no budget, a private log** | 86.8 | 85.9 | 95.4 | 95.8 |

So the rule costs these nodes 2.7 points of the mesh's gain. They also start about six rounds late, until the log's survey shows that it will not learn.
After a restart, the remaining updates are direct. Five fleets of three nodes with 12 to 22 synthetic samples change by -0.7 to 1.3 points at round 30, or 0.3 on average
(seeds 701 to 705). The largest fall of one of those nodes below its best score rose from 2.0 to 2.9 points, and the mean fell from 0.7 to 0.5.

### Few frames

A scene with 2 to 5 frames, under noise of about its own deviation, counted as that many samples. Its rows are as far apart as independent neighbours: at five radii, 20 scenes
in 60 radar frames counted 54, 36, 19, 11 and 3, and 60 independent samples 58, 51, 30, 13 and 3. A stream of such frames passed through that range, and spent a budget meanwhile.
[The attacks](stream-privacy.md#attacks-with-the-count-for-all-labels) have the gains.

`data/repeated_frames.py` now [counts them by their shared detail](bugs/few-noisy-frames-count-as-distinct.md).

The test of isolation errs the other way on two ray-traced lidars of seed 2, which count 24 of 262 and 453 of 987 independent rows.
