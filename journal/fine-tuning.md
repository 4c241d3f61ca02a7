# Fine-tuning a pretrained encoder

## Problem

The outer optimizer takes steps of a fixed size and decays toward zero. That suits a fresh MLP. It took a pretrained
ResNet-18 to 4% top-1, and a snapshot rounded the pretrained weights to 3 to 5 bits.

## Decision

The flat vector holds `(tensor - anchor) / scale` (`model/layout.py`). A pretrained tensor is its own anchor, and its scale
is 1/256 of its row norm. The log, the snapshots and the noise of the privacy defence then need no knowledge of layers.
Other matrices are rescaled only if their row norm is outside 0.4 to 1.5, so the default MLP is unchanged.

A layer counts as pretrained by its weights (`model/pretraining.py`), since users save a new projection in the same file.
The spectrum alone missed the last two layers of an MLP that a node had trained, which then fell from 77 points to 69; the
comparison with the factory's distribution finds them.

## Measurements

One node, ResNet-18 on 400 frames of DeepSense scenario 5, 200 validation frames, in lockstep with the simulator's compute
budget and 22,000 bytes an entry. Points, one seed unless marked; differences under 3 are noise. Every run starts at 71.

| | round 3-4 | 6-8 | 12-16 | 30-32 |
| --- | --- | --- | --- | --- |
| frozen backbone | 87 | 89 | 90 | 90 |
| statistics shared as in training from scratch, scale 1/8 | 25 | 33 | 28 | 42 |
| the same, 1/32 | 34 | 34 | 44 | 53 |
| the same, 1/1,000 | 66 | 57 | 45 | |
| statistics fixed, 1/8 | 47 | 30 | 32 | 27 |
| statistics fixed, 1/32 | 47 | 79 | 76 | 84 |
| statistics fixed, 1/256 | 73 | 76 | 83 | |
| and the stored features of earlier steps, 1/256 | 78 | 84 | 89 | 89 |
| the same, 1/128 | 72 | 76 | 85 | 91 |
| the same, 1/64 | 72 | 70 | 83 | 88 |
| the same, 1/16 | 58 | 38 | 34 | 18 |
| 1/128, 12 fresh rows in place of 32, a fourteenth of the decay (2 seeds) | 72 | 58 | 74 | 89 |
| **and centred gradients** (2 seeds) | **76** | **78** | **84** | **89** |
| only the last stage trains, statistics fixed, stored features, 1/64 | 81 | 88 | 88 | 91 |

- **Wrong guess: the step size.** The collapse stayed at any scale. After four rounds the new parameters alone scored 70 and
  the new running statistics alone 26, against 65 for neither. A layer's batch statistics presume that all earlier layers use
  theirs, so a deep network is broken while its running statistics are on the way.
- A step of 32 rows is too few for a ridge head on 49 features. The backbone's outputs for the last 512 rows now join each step,
  so the projection trains as it does behind a frozen backbone.
- With fixed statistics the network is sharp: a change of one row norm in all layers moves the embedding 3,000 times its spread.
- Less decay lets the backbone's small steps add up: top-1 at round 40 went from 40 to 44.5 at 1/64. For a small MLP with 30 and 100
  labels it cost 5.3 and 3.5 points, and with the full decay at 1/64 still 2.0 with 30. So only large encoders decay less.

On a real node (`benchmarks/pretrained_encoder.py`, validation frames, 400 s), 1/256 reached 79, 85, 87, 89 and 90 at the five
scores (two seeds), and the frozen backbone 88. At 1/128 without centring it dipped from 70 to 66. With centring, on the test frames, it did not
dip but only equalled the frozen backbone (87.1 against 87.0), so the scale is 1/256. On the test frames that gave 87.4, which is
no better than frozen either, against 93.4 for plain PyTorch.

## What would beat plain PyTorch

Plain AdamW with batch statistics reached 95.0 (top-1 51.4) in the same 400 s, at the best of three rates. Our optimizer with batch
statistics, and running statistics recomputed from 67 of the node's frames before each score, reached 94, 93, 94.5 and 96 (top-1 46 to 49) at
round 40 for scales of 1/16 to 1/2. It is far less sensitive to the scale, but it starts at 42.5 and needs 16 rounds to pass the frozen
backbone's first score by a margin. To use it, the statistics must become private arrays of the served model, and a node must serve
the pretrained encoder until the tuned one is better on held-out rows. We did not build that.

## Two nodes

ResNet-18 on two nodes with 200 consecutive frames each, in lockstep with 22,000 bytes an entry. Points and top-1 at round 30:

| head, seed | 1/256 | 1/64 | 1/32 |
| --- | --- | --- | --- |
| linear, 1 | 88.2, 42.3 | 92.2, 43.5 | |
| kernel, 2 | 91.8, 46.8 | 94.3, 47.2 | |
| kernel, 1 | | | 94.0, 47.5 |

So a pretrained CNN of format version 3 takes 1/64. Momentum in the local steps changed nothing (88.8 and 40.8 without it). Most
of the gain in top-1 is the kernel head's, which scores 47.3 before any step.

## The stored features are deleted

With the kernel heads, the backbone's stored outputs no longer gain anything. They needed a second split of the module, a
cache, and a second kind of row in each batch: about 110 lines.

`python -m benchmarks.pretrained_encoder DIRECTORY fine-tuned --split validation --seed N`, one real node on a busy machine.
Points and top-1, as the mean of the five scores after the start, and at the end:

| step | 20 rounds, seeds 1 to 3: mean | end | 40 rounds, seeds 4 to 6: mean | end | peak MiB |
| --- | --- | --- | --- | --- | --- |
| 12 rows and the stored features | 93.3, 47.5 | 92.9, 47.0 | 93.8, 48.4 | 93.6, 48.0 | 1,660 to 1,890 |
| 32 rows (seeds 1 and 2 in 20 rounds) | 93.3, 46.8 | 92.0, 45.4 | 93.3, 47.6 | 92.2, 46.0 | 1,460 to 1,560 |
| **12 rows** | 93.3, 47.6 | 92.5, 46.1 | 93.8, 49.1 | 94.0, 48.9 | 1,620 to 1,870 |

The wrong guess was that steps without them would need the usual 32 rows, so the special floor of 12 stays. Several nodes
were not measured. No variant beats its own start, which is about 94 points: on 400 frames the kernel head on the pretrained
backbone is as good as any fine-tuning.
