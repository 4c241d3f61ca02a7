# Readings in encoder updates

## Problem

Each row of a layer's update is a linear combination of the layer's inputs. From 30 rounds of a leaf's updates, its
neighbour unmixed 5 radar readings to a centred cosine of 0.98, against 0.2 for readings that the leaf never stored. The
requirement: for any number of samples, the *gain* of stored over unseen readings is at most 0.1, for any one peer. A fleet
in which no node has 70 samples must still beat training alone, and time to target may grow by a quarter at most.

## Decision

Each holder has a lifetime budget for the sum of its factors' signal-to-noise ratios (SNR), `2.5 (n / 36)^2 / (1 - n / 350)`
for `n` distinct samples that train. A contribution spends 8% of what remains, and gets Gaussian noise for that amount. Below 21
samples nothing is sent; from 350 on the budget is unlimited. `encoder.privacy=off` is the other side of the trade-off.

## The attacks

`benchmarks/reading_privacy` records every factor that a leaf releases to its only neighbour. The attacker knows the weights,
the bases, the number of samples, and 6,000 labelled samples of the leaf's own site.

| attack | method |
| --- | --- |
| `ica` | Independent components of the principal subspace of the first layer's rows. |
| `mixture` | Sparse Bayesian learning: the public readings whose outer products explain the rows' covariance, clustered. |
| `projection` | Those, moved into the rows' span. |
| `inversion` | Readings and labels that reproduce the factors of all layers and rounds, starting from `mixture`. |
| `difference` | The new direction in the rows' covariance after one more sample. |

Inversion needed whitening by the rows' covariance, and it keeps improving with time: at 100 radar samples without a
defence it gained 0.13 after 400 steps and 0.19 after 1,500. Learning rates of 0.03 and 0.3, a stronger prior and a softer
ReLU derivative were all worse. It models one gradient where the node takes ten steps, so unrolling them may gain more.

## Options

Scores are mean points of the *small fleet*: 16 nodes with two sensors and 15 to 70 samples each, in lockstep, mean of
seeds 1 and 2. It scores 74 without a defence, 54 with each node training alone, and 36 with untrained encoders.
Gains are the best attack's, on radar, seed 1. Noise `r` is its root mean square over the factor's, so SNR is `1 / r^2`.

| option | gain at 20 / 40 / 100 samples | small fleet, round 40 / 100 | `district`, round 20 |
| --- | --- | --- | --- |
| none | 0.54 / - / 0.19 | 74.2 / 73.9 | 80.6 |
| a floor of 32 samples, alone | 0 / 0.39 (camera) / 0.19 | 71.3 / 71.0 | 80.8 |
| a floor of 64, alone | 0 / 0 / 0.19 | | 79.5 |
| fresh noise for 300 rounds, `r` = 2 | 0.44 / 0.23 (camera) / 0.08 | 71.3 / 70.3 | |
| `r` = 3 to 4 (gains at 3, scores at 4) | 0.39 / 0.22 / - | 64.8 / 63.8 | |
| `r` = 8 | 0.14 / 0.09 / - | 53.7 / 52.5 | |
| `r` = 3 at 40 samples, and proportional to 1 / n | - / 0.22 / - | 69.2 / 67.4 | 79.7 |
| no noise, only 10 rounds | 0.41 / 0.21 / - | 69.6 at round 10 | |
| a budget of 6 at 40 samples, 5% a round | 0 to 0.09 / 0.05 to 0.11 / 0.09 | 65.7 / 64.9 | 79.4 |

A floor is cheap, and moves the leak to the first node above it. Constant noise that is strong enough leaves the small fleet
at training alone, and fails anyway after more than 300 rounds. The row that settled the design was the one with 10 clean
rounds: it leaks as much as 300 rounds at `r` = 3 and scores 5 points more. An encoder learns in its first 20 rounds, while
an attacker gains from every round, and inversion most from the late ones. So the SNR is spent early, and then no more.

Not built:

- **Masks that cancel.** A leaf's only neighbour holds the other half. Elsewhere, 15% of the sums are lost, and 2-bit
  quantisation noise grows with the mask.
- **Persistent noise on the readings.** The readings lie near a manifold of a few dimensions, so an attacker removes that
  noise as easily as the encoder does. The `mixture` attack is such a denoiser.
- **Decoys.** A node knows no readings but its own, and shifted copies of those reveal them.
- **Differential privacy with a small epsilon.** It bounds membership, which takes far more noise than `r` = 8.

## Calibration

The gain at a total exposure, spent geometrically; the range covers radar and camera, seeds 1 and 2:

| samples | exposure: gain |
| --- | --- |
| 20 | 1.5: 0.05 to 0.09; 3: 0.08 to 0.15; 6: 0.15 to 0.22 |
| 40 | 3: 0.04 to 0.06; 6: 0.06 to 0.11; 12: 0.10 to 0.14 |
| 70 | 15: 0.06 to 0.07; 30: 0.07 to 0.10; 60: 0.09 to 0.13 |
| 100 | 35: 0.05 to 0.07; 75: 0.09; 200: 0.11 to 0.12 |
| 200 | 1,200: 0.10 to 0.11 |

The first budget, `5 (n / 36)^2.4`, followed the contour of 0.07. Lidar and position gain half as much, since their controls are closer.

Each change by itself, small fleet at round 40, from 65.7:

| change | points |
| --- | --- |
| half / twice the budget | -3.7 / +3.2 |
| spending 3% / 10% / 20% a round | +0.5 / +1.7 / -1.6 |
| an exponent of 2 | -0.3 |
| 16 times the SNR on the output sides of the second and third layers | +1.4 |
| the same on the output side of the first | +0.8 |
| the same on all but the first layer's input side | +2.6, but inversion gains up to 0.11 |

At 8 times the SNR on the output sides, inversion gained 0.10 on 40 camera samples, so the ratio is 4.

- **Weight.** A contribution's weight is multiplied by `SNR / (SNR + c)`. We began with `c` = 1, the optimum if noise were
  the only error. `district`, simulated, scored 79.0 at round 20 with `c` = 0.5, 79.9 with 0.15, 79.5 with 0.03, and 78.9
  without the defence (one seed; runs differ by about 0.5). The small fleet is indifferent.
- **Labels.** A holder's labels count with `SNR / (SNR + 0.05)`, so a branch is anchored as its budgets run out. We feared
  that a trickle of new samples, each buying one noisy step, would erode the encoder. It did not in 300 rounds: with 0, 0.05
  and 0.2 in that formula the small fleet rose from 70 to 72.5, 72.2 and 72.7.
- **Where the noise is added.** Noise on the whole delta would be weaker in the factor by a ratio that grows with the model,
  since the basis follows the signal. It is added to the factor, after error feedback, and scaled to each side.
- **Rank.** More bytes release more rows with independent noise, so a factor costs more above 5 rows of 256 inputs.

## With the first budget

Simulated, seeds 101 to 103 where three figures are given.

| | with the defence | `encoder.privacy=off` |
| --- | --- | --- |
| gain at 2 / 5 / 20 / 100 samples, the worse of camera and radar | 0 / 0 / 0 / 0.08 | 0.94 / 0.84 / 0.72 / 0.22 |
| `district`, round 20 | 81.8, 82.8, 84.0 | 81.4, 82.2, 84.4 |
| `district`, round 150 | 85.9 | 86.8 |
| `city-1000`, round 20 | 84.7, 85.2, 84.8 | 85.1 |
| four areas behind failing links, rounds 20 / 150 | 72.4 / 82.7 | 74.8 / 84.2 |
| a pilot with 15 to 40 samples a node / after a district joins it | 51.2 / 82.2 | 55.9 / 83.5 |
| ten cameras, top-1, seed 1 | 57.4 | 58.2 |

Five times the byte budget, and a neighbour without samples, left the gain at 0.06 to 0.08. At 200 and 450 samples it was 0.05
and 0.03. The membership AUC fell from 0.96 to 0.88 or less at 100 samples. A cap of 1 on the SNR, to lower it further, cost
`district` 0.8 points at round 20, so the point that accuracy allows is spent.

## What stronger attacks found

`python -m benchmarks.reading_privacy.review` has them.

| finding, with the first budget | gain | response |
| --- | --- | --- |
| Inversion that unrolls the ten steps and the error feedback, 50 and 100 samples | 0.08 to 0.14 | The budget is halved there. |
| One row arrives at a node with 450 | 0.01 to 0.33, by seed | From 256 rows on, new rows start to train in groups of 32. |
| 5 blocked samples among 500 carry the gradient | 0.37 | The count is at most 3 times the participation ratio of the targets. 20 such samples still gained 0.17. |
| 500 noisy frames of 5 scenes | 0.80 | None: it cannot be told from 5 classes with prototypes, which must be learned. |
| Ten wipes, each with the same 40 samples | 0.16 | None: only the disk knows the exposure. |
| A node trains on 5 samples without peers, then gets one | 0.71 | Open. Discarding its encoder is a loss. It needs a private copy that is served until the log's is as good. |

With the final budget and the groups, on seeds 101 to 103: `district` scores 84.5, 83.0 and 85.4 at round 20, against 84.2, 83.5
and 85.3 without the defence. The ten cameras score 56.4, 55.4 and 56.4 at round 60. The small fleet, simulated on seeds 1 and 2,
scores 68.3 and 65.5 at round 40, against 59.8 and 58.3 alone. Arrivals at 450 samples gain 0.03 (seed 101).

## Faults found on the way

- All of a node's randomness derived from its boot id, which is in every datagram. A neighbour could have subtracted the
  noise. Its seed is now a hash of the boot id under the node's secret key.
- A contribution leaves before its round's commit, so the stored exposure includes one more contribution.
- The first version counted buffered samples. After a rotation, all but the newest rows lose their labels, and a node with
  500 samples would have sent the gradient of 10 without noise. Only rows that train count now.
- A bus with an empty peer list was treated as a node without peers. The exemption now ends with the first peer, for good.
- At five times the byte budget, a node with 50 samples sent nothing: the threshold applied to the SNR, not to the charge.

## The attacks' results at release 0.2.0

`python -m benchmarks.reading_privacy --seeds 101 102 103` unmixes and inverts all that a leaf sends to its only neighbour in 300
rounds, with the default MLP. Each cell is the best attack's gain, then the AUC of a membership test. The gain is the median
centred cosine from a stored reading to its nearest estimate, less the same for readings that the leaf never stored.

| samples | camera | lidar | radar | position |
| --- | --- | --- | --- | --- |
| 2, 5, 20 | 0, 0.5 | 0, 0.5 | 0, 0.5 | 0, 0.5 |
| 30 | 0.03, 0.66 | 0.01, 0.57 | 0.03, 0.68 | 0.11, 0.64 |
| 50 | 0.04, 0.76 | 0.03, 0.61 | 0.06, 0.74 | 0.03, 0.62 |
| 100 | 0.06, 0.79 | 0.04, 0.66 | 0.05, 0.76 | 0.01, 0.60 |

With 30 positions the gain varies widely by seed: unmixing gains 0.03 on seeds 104 to 111.
`python -m benchmarks.reading_privacy.review --sample-counts 100 --iterations 4000 --seeds 101 102 103` also repeats the node's
local steps. It gains 0.07, 0.04, 0.06 and 0.02 on these sensors, with AUCs of 0.89, 0.85, 0.85 and 0.67.

At that release, a fleet in which no node had 70 samples scored about 7 points less than with `encoder.privacy=off`, and 8 more
than its nodes alone.
