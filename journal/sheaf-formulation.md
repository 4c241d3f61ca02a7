# The sheaf's formulation

Figures: simulated in lockstep on `district` (100 nodes, 0.1M parameters, samples of round 100, encoders trained on the
pooled samples), tuning seeds 0 to 3 unless stated. A gain is in points above the same node's uncoupled head, for heads
with under 50 labels. "Harm" is the mean loss over the worst tenth of the heads. Fresh-seed figures are in
[docs/sheaf.md](../docs/sheaf.md).

## Problem

A beam head with under 50 labels scores 80.8, and 92.4 with 1,000 labels on the same encoder; a blockage head 79.4 and
86.8. Heads with 50 to 250 labels are within 2 points of that limit. So the sheaf can only matter to few-label nodes,
and must not disturb the others.

## Options

| option | beam | blockage | notes |
| --- | --- | --- | --- |
| pooling the neighbours' raw samples at weight 0.1 (forbidden; an earlier encoder) | +7.3 | +8.6 | harm 8.7 on beams, 56 at weight 1: antennas differ by a beam or more |
| published update: flattened stalk, dense maps, gradient descent | +0.4 | +0.3 | best of 6 settings; -2.9 at weight 2. The slower the maps learn, the better |
| random orthonormal maps, exact solve, true shift given; 2 / 3 / 8 rows (earlier encoder) | +4.3 / +6.0 / +11.0 | | only 2 rows are private ([sheaf-privacy.md](sheaf-privacy.md)) |
| the same with 2 rows and no shift | +1.6 | | harm 4.9 |
| random maps on both sides of the head, 8 outputs x 24 features (earlier encoder) | +6.9 | +2.1 | needs a 600-dimensional solve; the encoder's drift would widen the revealed subspace |
| the neighbours' Gram matrices W^T W as the ridge metric (earlier encoder) | +3.0 | +3.7 | needs no alignment, but its top eigenvector is a blockage head; with private row counts +1.5 and +2.3 |
| **sector maps, exact solve, fitted shift and weight** | **+5.7** | 0 | +5.2 after widening the privacy margin |

The "earlier encoder" had no per-task feature scaling, and twice the headroom. Its rows compare with each other only.

Heads are ridge regressions, so a node can minimise its share of the energy exactly, in two small eigendecompositions,
with the leave-one-out error at every coupling strength as a by-product. There is no step size, and the neighbours
decide exactly those directions of the head that the node's own samples leave open.

## What each part gains by itself

Each row removes one part from the design (with a sector margin of 3.5 beams). Mismatched sites have
`yaw_noise_rad = 0.1` and `codebook_count = 3`.

| removed | similar: gain | harm | mismatched: gain | harm |
| --- | --- | --- | --- | --- |
| nothing | +5.74 | 0.45 | +4.82 | 0.80 |
| fitted shift and reversal | +3.92 | 0.59 | +1.34 | 0.92 |
| beam order from the labels | +5.74 | 0.45 | +1.48 | 0.84 |
| covariance along the beam axis | +4.92 | 0.62 | +4.25 | 0.96 |
| relay through nodes without a beam head | +5.13 | 0.43 | +4.24 | 0.56 |
| per-link weights | +5.51 | 0.70 | +4.44 | 0.71 |
| leave-one-out strength | +5.65 | 1.40 | +4.81 | 1.49 |
| both of those | +5.04 | 4.03 | +3.84 | 4.94 |
| the neighbours' values (control: all zeros) | -0.98 | 2.89 | -1.05 | 3.18 |

With random labels on a quarter of the nodes, the others still gain 5.4.

**The uncoupled ridge is not the best for few labels.** With a beam ridge of 0.03 in place of 0.1, the uncoupled head
gains 1.65 and the coupled one 6.15, so the sheaf's own share would be 4.5 rather than 5.7. At 0.01 the uncoupled head
gains 2.3. The ridge stays at 0.1, which the encoder objective and the real-data runs were tuned with.

The encoder objective was retuned after these measurements, which made uncoupled few-label heads better. On the final
encoders the gain is 4.6 (3.9 on the reporting seeds); a ridge of 0.03 gives 1.1 uncoupled and 5.0 coupled. Retuning the
weight, the shift prior, the covariance and the sector's size on them changed the gain by at most 0.2.

## Tried, with no gain

- Weighting a link by the sender's label count: 5.26 against 5.22. The held-out error already shows it.
- Leaving the receiver's own message out of the reply, as belief propagation does: 5.24 against 5.26, at one more
  eigendecomposition per link.
- Averaging the map over the shift's posterior (+0.1), warping it by the arcsine of the beam grid (+0.1), or scaling the
  projection up to undo the sender's shrinkage (+0.15). None is worth its code.
- Linear interpolation for half-beam shifts: 4.3 against 5.2 for a smooth kernel, with harm 7.4.
- Free Procrustes rotations were in the first version only. With 10 labels, one shift is what the data can determine.

## Correlated samples

The first version was tuned on independent samples and gained 1.4 points of top-1 on DeepSense 6G, where a node's 50
labels are one or two drives (17 to 48 nodes at each of 4 sites, lockstep). Such samples predict each other and cover
part of the road. The node's own head then looks perfect, and the neighbour's errors say nothing about the other part.

| DeepSense top-1 | random split | split by drive | shuffled labels | planted shifts and codebooks |
| --- | --- | --- | --- | --- |
| off | 26.2 | 22.7 | 33.0 | 26.2 |
| shift prior from the two nodes' mean best beams | 27.6 | 23.0 | 35.3 | |
| shift prior from the sender's sector position | 27.9 | 23.1 | 35.5 | |
| no shift and no gate at all | 33.1 | 29.4 | 35.5 | |
| **evidence discounted by the labels' autocorrelation, narrower shift prior** | **32.5** | **28.5** | **35.6** | **26.2** |
| the same with twice the weight and a stronger discount | 33.6 | 29.9 | 35.7 | 25.8 |

The last row gains more but harms mismatched sites. The discount leaves the synthetic figures unchanged. It reads the
samples' order, so a drive that is ingested in shuffled order is treated as independent samples.

## Across tasks

Wrong guess: that one task's head would be a useful feature for the other. Whole beam heads as extra features changed
blockage by 0.0, -0.2 and -1.0 at three prior scales, and whole blockage heads changed beams by -0.1, -0.6 and -1.3.
The embedding already holds what they compute. So a link between different tasks carries a beam sector instead, which
the node without a beam head relays from one of its other neighbours. That gains 0.6 for few-label beam heads. Relaying
blockage contrasts the same way gained 0.2, and those turned out to carry nothing.

## A bus's new links

A link has no learned state: its map and weight are closed-form functions of one message and the node's labels. A new
link therefore works fully from its first message. Two rounds of exchange gave 5.0 of the 5.35 points that five gave.

## Cost

With 8 links, both tasks and 1,024 labels, a round took 10.6 ms of CPU on an overloaded host. Computing the labels'
second moments once for all links brought it to 5.6 ms. A message is 400 bytes and the durable state 3.7 kB.
