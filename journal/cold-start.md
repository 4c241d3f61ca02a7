# The first steps of a new CNN

## Problem

Real lidar ended 3 to 4 points below release 0.4.0 on two of six seeds, and a bisection blamed a commit that changed no step. The initial
weights and the first update are equal in both versions, and the runs differ from the first noisy sum on. So the score depended on chance.

A trace of the trained weights showed why. One entry takes the variance of the unit embeddings from 0.07 to 0.00004. While the embeddings
explain nothing, a ridge head overfits, and the gradient shrinks them. The ridge follows their variance only down to 0.001, so it was then
25 times too large, and some runs needed ten more rounds to find the receiver's voxel.

The mixture's snapshots cost another 0.6 to 2.8 points at rounds 15 to 25, while the log rose steeply ([mixture](mixture.md)).

## Decision

- The least variance is 0.0003.
- The limit on the weight decay rises from 0.125 to 0.2 with the stored labels. A lone node with few labels keeps 0.125.

## What each change gains

Simulated. Lidar is scored on every third test row, which gives about 2 points more than all rows. Each row is relative to the second.

| variant | lidar 101: round 12 | 25 | lidar 202: 12 | 25 | `label-stream`, mean of seeds 1 and 2: 10 | 20 |
| --- | --- | --- | --- | --- | --- | --- |
| release 0.4.0 | | 53.1 | | 56.4 | | |
| before | 48.8 | 53.4 | 39.8 | 48.9 | 55.8 | 71.4 |
| **a least variance of 0.0003** | 46.8 | 52.7 | 49.8 | 53.7 | | |
| **that, and a decay limit of 0.2** | 53.0 | 54.9 | 50.5 | 54.0 | 58.2 | 72.1 |
| that, and a large fleet's step size | 51.2 | 55.2 | 50.0 | 53.6 | 56.3 | 71.4 |
| that, and both | 51.9 | 54.0 | 52.7 | 53.6 | 57.2 | 72.0 |
| that, and a momentum of 0.5 with a step of 0.85 | 50.3 | 52.4 | 51.6 | 54.7 | | |
| that, and a local step norm of 0.35 | 46.3 | 53.1 | 44.7 | 51.4 | | |

The two single changes ran on `label-stream` with the earlier least variance.

Privacy is the remaining limit. With linear heads and the earlier constants, three seeds scored 33 at round 14 with it, and 46 without.

## Wrong guesses

- **The shrinking is the bug.** With the gradient taken through the ridge, the variance stayed above 0.3, and lidar ended at 41 to 44.
  The shrinking is what removes the obstacles from the features. `label-stream` did not change.
- **No least variance is needed.** At 1e-8, in float64, the shrinking went on until the ReLUs had died, on one seed of three: 23 points.
- Pixel noise on the lidar grids costs 10 points. Sharpening the sum's singular values, and ten times less damping of the columns, were within the noise.

## Against release 0.4.0

Simulated at several commits with these changes. The cameras' and the lidar's earlier figures are recorded ones; the others were run again with the same scorer.

| fleet, seeds, round | 0.4.0 | now |
| --- | --- | --- |
| real cameras, 201 to 203, round 25 | 97.4, 97.8, 97.7 | 97.6, 98.1, 97.4 |
| real lidar, 201 to 203 | 52.7, 52.5, 52.5 at round 50 | 51.4, 51.7, 52.5 at round 25; at a later commit, 53.0, 50.7, 51.7 at round 50 |
| `district`, every second node, 201 to 203, round 10 | 81.9, 82.5, 83.8 | 81.3, 81.7, 83.9 |
| the same, round 12 | 82.5, 82.7, 84.6 | 82.6, 82.6, 84.8 |
| ray-traced holdout, 201 and 202, round 10 | 66.4, 70.8 | 65.1, 70.0 |
| the same, 203 to 207, round 12 | 70.3, 70.6, 71.4, 68.4, 71.8 | 69.4, 68.6, 71.5, 68.0, 71.4 |

The lidar's recorded targets are 51.5, 51.9 and 53.9, so round 25 misses them by 0.1, 0.2 and 1.4. Its seed 202 also tuned the constants.
The city's roadside sites had 304 rows in each file. It remains 0.8 points lower. Without the thinning of [scenes](scene-count.md), five seeds were 0.4 lower.
