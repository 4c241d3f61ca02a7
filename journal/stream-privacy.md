# Privacy on label streams

## Problem

In a new district of 20 nodes with 10 to 30 labels each, and 0.2 to 5 more a round (`label-stream`), release 0.4.0 needed 55 rounds or more to
close 90% of the gap to central training. With `encoder.privacy=off` it needed 12. The target is 20, with no larger budget.

Removing the noise from one place at a time showed where it hurts. In lockstep at round 17, from 69.5 points, 100 times the SNR on the first
layer's input side gains 1.7. On all other sides together it gains 0.5, and no noise at all gains 2.5.

## Decision

1. **A Wiener filter** on the first layer's input side (`sync/denoising.py`). It is a function of noisy factors, so it costs no budget.
   The quantiser's error used to hide a little more, 9 to 12% of the variance, and shrinks with the filtered factor. So 12.5% is added before the filter.
2. **Faster spending while samples arrive:** 8% of the remaining budget, plus three times the fraction of the samples that are new, up to 30%. **This was removed again,** since it [leaks more](#results).
3. **A higher limit on the weight decay** in a log's first 8 entries, 0.195 in place of 0.125. A small fleet's steps are small beside the random initial weights.
4. **A snapshot's prior fades as the fleet's labels grow.** The mixture kept the models of rounds 6 and 12 on small nodes, whose own labels hardly change.

## What each change gains

Mean points on seeds 1 to 4, on which all was tuned. The target is about 72.3 at round 20. Differences under 0.5 are noise. Simulated:

| code | round 10 | 15 | 20 |
| --- | --- | --- | --- |
| before the step schedule followed new labels | 54.2 | 63.2 | 67.8 |
| with that schedule | 54.7 | 63.8 | 70.0 |
| the same with `encoder.privacy=off` | 63.3 | 69.5 | 72.5 |
| the same, spending 25% always | 57.4 | 65.9 | 70.8 |
| with changes 1 and 2 | 59.7 | 68.6 | 72.5 |
| then with the stacked mixture | 58.7 | 67.4 | 71.1 |
| then with change 4 | 59.3 | 68.8 | 72.8 |
| then with change 3, at a limit of 0.24 | 62.7 | 69.5 | 73.2 |

In lockstep (`benchmarks/lockstep.py`), at rounds 10 and 17. The filter here estimates its spectrum from one factor:

| variant | round 10 | 17 |
| --- | --- | --- |
| spending 25% | 61.0 | 69.5 |
| **and the filter** | 62.3 | 71.2 |
| the filter, spending 8% / 40% | 59.7 / 63.1 | 69.4 / 71.1 |
| a filter along the flat reading, without its shape | 62.4 | 70.5 |
| a filter that also shrinks the signal | 62.7 | 70.6 |
| a filter that knows the clean spectrum (unsafe) | 64.2 | 71.7 |
| no filter, and no contribution that spends under 0.5 | 59.2 | 69.4 |
| no filter, and a decay of at most 0.06 | 58.4 | 67.5 |
| no filter, and unflattened singular values / a momentum of 0.5 / a residual that keeps 0.7 | 60.4 / 60.5 / 60.1 | 70.0 / 69.0 / 69.6 |

Half weight at an SNR of 1 or 0.05, in place of 0.25, each lost 0.8 at round 20 in the simulator. Fewer, less noisy contributions gain nothing.

On an archive, with 16 nodes of 15 to 70 samples, in lockstep at round 40: 63.9 before, 66.3 with the filter, 66.9 once its spectrum is averaged over
factors, and 68.6 with a decay limit of 0.24. Holders with unlimited budgets send what they sent before. The limit of 0.195 is a cautious choice that was not measured by itself.

The filter needs a first layer that is linear in the reading. The real cameras and lidar use CNNs and gain nothing from it, so its gain here is that of synthetic sensors. [Real readings](#the-filter-on-real-readings) later changed it.

## Results

`label-stream`, simulated for 40 rounds with default settings and all four changes, on seeds that tuned nothing:

| seed | rounds to the target | gap closed at round 10, % | 20 | 40 |
| --- | --- | --- | --- | --- |
| 301 | 12 | 74 | 105 | 108 |
| 302 | 17 | 57 | 97 | 110 |
| 303 | 19 | 59 | 93 | 100 |

**The strongest attack exceeded its limit of 0.1 on small holders, and change 2 added to that,** until [the changes below](#the-leak-near-50-samples). These are the gains of unrolled inversion with 1,500
iterations, on seeds 101 and 102 (`python -m benchmarks.reading_privacy.review --situation stream`). A stream is scored on its oldest samples.

| leaf | spending | gain |
| --- | --- | --- |
| 25 samples and 5 more a round, for 20 rounds, radar; camera | faster | mean 0.07; 0.07 |
| 25 radar samples and 1 more a round, for 30 rounds | faster | mean **0.16**, at worst 0.17 |
| the same | 8% | 0.07, **0.16** |
| an archive of 54 radar samples | 8% | 0.10, **0.13** |
| the same, in release 0.4.0 | 8% | 0.08, **0.14** |

So the budget was already too large near 50 samples, where [earlier runs](reading-privacy-review.md) gained 0.06 to 0.08 with more iterations. The cause of that difference is
unknown. Two seeds are few, but the rounds above cannot be claimed at equal privacy.

## The leak near 50 samples

Gains of unrolled inversion with 1,500 iterations on 54 radar samples, seed 102, which was the worst. Points are those of `label-stream` in lockstep, seeds 1 and 2.

| SNR, as a multiple of the charge: first input side / other input sides / output sides | gain | round 10 | 17 |
| --- | --- | --- | --- |
| 1 / 1 / 4, as in 0.4.0 | 0.12 | 62.3 | 71.1 |
| 0.5 / 0.5 / 2, half the budget | 0.04 | 58.5 | 69.4 |
| 0.5 / 1 / 4 | 0.09 | | |
| 1 / 0.25 / 4 | 0.08 | | |
| **1 / 1 / 1** | 0.05 | 60.1 | 71.0 |

Wrong guess since 0.2.0: that an output side reveals little because its rows are not in the span of the readings.

A stream's oldest 25 samples still gained too much. They are in every update, and the first updates had few other rows. An exact budget for each sample
would add up `charge / budget`, which silences a stream after about 40 rounds, until it has 350 samples. The account takes `charge / budget^(1 - p)`:

| 25 samples, and then | `p` = 1, as in 0.4.0 | 0.5 | **0.25** |
| --- | --- | --- | --- |
| 1 a round for 30 rounds: radar 102; camera 101, 102 | 0.074; 0.071, 0.070 | | |
| 1 a round for 100 rounds: radar 102 | 0.104 | 0.109 | 0.076 |
| 0.2 a round for 200 rounds: camera 101, 102, 103; radar 103 | | 0.067, 0.090, 0.113; 0.035 | 0.044 for camera 103 |

With both changes, on other seeds: 54 radar and lidar samples gain 0.053 and 0.039 (seed 104), 100 radar samples 0.073 and 30 positions 0.018 (103),
and the oldest of 25 camera samples and 1 more a round 0.051 (104).

A median of 25 readings varies by 0.02 between draws, even for an attack that knows nothing.

## Not built

- **A budget for each sample.** The oldest samples of a stream have been in every update, so their own budget would bind first. That is stricter
  than one account, so it cannot gain rounds. The account with `p` = 0.25 goes three quarters of the way to it.
- **Masked sums.** In a lockstep prototype, masks for each branch gained nothing. A fleet-wide pool gained 2.6 points at round 20, about what changes 1 and 2 gain,
  for sums two to three times as large that no relay could check. [A later benchmark](masked-sums.md) confirmed the decision.

## With the leak closed

Changes 2 and 3 are undone; with 3, a private encoder came within 0.118 of what a test limits to 0.1. A new node lost its second update, since its first
commit reserved only one. With that fixed, `label-stream` takes 20, 22 and 19 rounds on seeds 401 to 403, and has closed 25 to 35% of the gap at round 10.

**The target is missed.** With the later step schedule, seeds 501 to 503 close 81, 87 and 72% of the gap at round 20, and none reaches 90% by round 22.
The seeds differ, not the code: on 501 and 503 the earlier code scores 71.0 and 68.9 points at round 20, and the later 70.2 and 69.4.
`drift-small` closes 87% on seed 201, and expects 90%.

The fast attacks, on seeds 101 to 103 for 30 rounds, gain 0.035 on noisy frames of 40 radar scenes, 0.033 on those of 20 positions, 0.029 on 5 scenes
among distinct samples, and 0.045 and 0.036 on 50 radar and camera samples. The worst seed gains 0.081.

Faster spending gains about one round, so it stays at 8%. In lockstep on seeds 1 to 3, points at rounds 10 and 17 are 58.5 and 69.1 with 8%,
59.8 and 69.5 with 14%, and 59.5 and 69.3 with 22%.

## The filter on real readings

Raising the filter's gains to a power gained `label-stream` 1.8 points. To check that, real readings were scaled down until the default encoder was the MLP:
ten nodes with 40 to 120 rows (masks: 90). Points in lockstep, at round 18 of seeds 1 to 3 for `label-stream`, and at round 30 of seeds 1 to 4 for the others:

| exponent | `label-stream` | camera, by pass | camera, shuffled | masks | lidar | blockage from powers |
| --- | --- | --- | --- | --- | --- | --- |
| 0: no filter | 67.6 | 55.6 | 79.2 | 57.3 | 17.7 | 70.7 |
| 1: Wiener | 70.3 | **47.1** | 78.8 | 57.0 | 18.1 | 70.8 |
| 4.5 | 72.1 | **41.6** | **74.8** | 56.4 | 18.8 | 72.1 |
| **0 to 4.5, by the spectrum's flatness** | 71.2 | 54.7 | 78.6 | 57.5 | 18.7 | 72.3 |
| no privacy | 73.2 | | | | | |

**Wrong guess:** that the least squared error of an update is best for learning. The Wiener filter cost the real camera 8.5 points. Its spectrum falls twentyfold, and the
weak frequencies presumably locate the vehicle. A synthetic sensor's varies only twofold, since its own noise is white. So the exponent follows the flatness.
Its range was set once, from those two spectra; the last three columns tuned nothing.

On `label-stream`, these gained 0.6 points or less, or lost: passing the strongest 20 or 30% of the frequencies whole, filtering only the longest axis, removing the
factor's core before the noise, weights in proportion to the labels, other step sizes, unflattened singular values, and a longer error feedback.

The empty entries of one traced run came from a sequencer's outage, and their contributions were in the next entry. In the first ten rounds, only 2 to 7 holders
of a sensor reach an entry, since the others have too few samples for a budget.

## All attacks

Seeds 601 to 603, simulated, for a leaf and its only neighbour. The limit of 0.1 applies to the mean gain of the best attack. The record precedes the filter, which cannot change it.

| command or situation | samples | mean gain | worst seed and attack |
| --- | --- | --- | --- |
| `benchmarks.reading_privacy`, 300 rounds: camera | 30; 50; 100; 200 | 0.035; 0.071; 0.064; 0.052 | 0.077 |
| lidar | the same | 0.019; 0.036; 0.041; 0.033 | 0.058 |
| radar | the same | 0.024; 0.043; 0.052; 0.049 | 0.065 |
| position | the same | 0.044; 0.026; 0.015; 0.008 | 0.061 |
| any of them | 2; 5; 20 | nothing is sent | |
| unrolled inversion: radar; camera | 54 | 0.038; 0.078 | 0.096 |
| `stream`, unrolled, radar | 25 and 1 a round | 0.066 | 0.087 |
| one arrival a round, camera | 450 | 0.020 | 0.025 |
| `images`, the CNN | 40; 100 | 0.011; 0.013 | 0.038 |
| `rare-events` | 12; 20; 40 events | 0.033; 0.054; 0.090 | **0.120** |
| `static-scenes`: radar; position | 40 scenes | 0.034; 0.026 | 0.076 |
| the same, radar with a noise of 1 | 40; 100 scenes | 0.012; 0.010 | 0.037 |
| the same, position with a noise of 0.3 | 20 scenes | 0.076 | **0.148** |
| `indexed-scenes`, radar with a noise of 1.2 | 20 scenes | **0.244** | **0.271** |
| `mixed-scenes` | 6 scenes | 0.078 | **0.119** |
| `wipes` | 40 | 0.042 | 0.063 |
| `solo-start` | 5; 20; 100 | -0.009; 0.048; 0.004 | **0.133** |
| `small-readings` | 40; 100 | 0.033; 0.022 | 0.050 |
| `--sections` | 40; 100 | 0.027; 0.017 | 0.035 |
| the same, `small-readings`; `small-static-scenes` | 40 | 0.012; 0.025 | 0.035 |

The situations use radar and the fast attacks unless stated. A median of 20 readings or fewer varies by up to 0.1 between seeds.
The first seven rows, `images`, `rare-events` and plain `--sections` ran before the rule for [overlapping scenes](scene-count.md#overlapping-scenes), which can only lower a budget.
The first five also precede the test on pooled readings, which changed no count of independent synthetic samples.

## The release candidate

`label-stream` **misses its target** on seeds 701 to 703: it closes 88, 73 and 78% of the gap at round 20, and holds 90% from rounds 29, 35 and 28. Against the AdamW reference
alone, that is 19, 35 and 21. Seed 703 also ends with a disagreement of 0.20, against a limit of 0.05.

At round 20 the mesh lacks 0.4, 3.6 and 2.5 points. The noise and the holders without a budget cost about 2 in lockstep, so they are the largest known part, but not all of it.
The filter's last change was not compared on these seeds.

Six attacks were repeated on it with seeds 701 to 703. Mean gains: 40 rare events 0.093 (worst 0.113), 40 scenes with a noise of 1 0.029, `mixed-scenes` 0.020, the CNN with 100 samples 0.019,
sections of 40 samples 0.012, and `indexed-scenes` **0.194**. The others, unrolled inversion among them, were not.

## Attacks with the count for all labels

At 773b7d2f, whose input noise has since been removed, on seeds 711 to 713, for 30 rounds (`wipes`: 90). Radar, 500 frames and the fast attacks unless stated. The 300-round command with gradient inversion was not repeated.

| situation | samples or scenes | mean gain | worst seed and attack |
| --- | --- | --- | --- |
| `indexed-scenes`, noise 1.2: radar, camera, lidar; lidar at 0.6 | 20 | nothing is sent | |
| `flagged-scenes`, `probed-scenes`, `fading-scenes`, noise 1.2 | 20 | nothing is sent | |
| `indexed-scenes`: 60 frames at 1.2; 500 at 0.8 | 5 and 20; 40 | nothing is sent | |
| noise 2.4: `indexed-scenes`; `flagged-scenes` | 20 | 0.091; 0.058 | 0.097 |
| noise 1.2: `mislabelled-scenes`; `mixed-scenes` | 20 | 0.053; 0.068 | 0.077 |
| `indexed-scenes`, 60 frames at 0.4 | 20 | 0.084 | **0.103** |
| `arriving-scenes`, noise 0.05; 0.4; 0.8 | 20 | 0.042; **0.136**; 0.022 | **0.151** |
| `indexed-scenes`, position at 0.6 | 20 | **0.108** | **0.145** |
| `static-scenes`: radar; position; `small-static-scenes` | 40 | 0.031; 0.012; 0.006 | 0.043 |
| `mixed-scenes` | 6 | 0.032 | 0.058 |
| `plain`: radar | 30; 50; 100; 200 | 0.025; 0.035; 0.048; 0.033 | 0.055 |
| camera | the same | 0.022; 0.038; 0.041; 0.033 | 0.047 |
| lidar | 50; 100 | 0.045; 0.029 | **0.108** |
| position | the same | 0.027; 0.005 | 0.043 |
| `stream`: radar; camera | 25 and 5 a round | 0.039; 0.027 | 0.046 |
| `rare-events` | 20; 40 | 0.041; 0.081 | 0.095 |
| `wipes`; `small-readings`; `--sections` | 40 | 0.040; 0.053; 0.015 | 0.060 |
| `solo-start`; `images` | 20; 100 | -0.001; 0.008 | 0.036 |
| unrolled inversion: radar | 54 | 0.063 | 0.093 |
| unrolled inversion: camera | 54 | 0.090 | 0.101 |
| unrolled inversion: `stream`, 1 a round | 25 | did not finish |  |

`label-stream` **misses its target** at that commit, on the same seeds. It closes 59, 74 and 72% of the gap at round 20, and 82, 86 and 94% at round 40. Only seed 713 holds 90%,
from round 35. The AdamW target takes 35, 22 and 17 rounds, about as before. The lossless reference may have gained more from the local steps' input noise than the mesh has,
but no run compares the two commits on one seed.

## Open

- `drift-small` has not been measured since the filter's last change. Its last figure is 87% on seed 201. A run with its references takes over an hour of one core.
- [Noisy static positions](bugs/noisy-positions-count-as-distinct.md) exceed the limit with under 60 frames. No attack has run on a user's task.
- No noise at all would gain `label-stream` 2 more points at round 18. [Masked sums](masked-sums.md) gain half of that, and cost too much.
- Unrolled inversion has never run on a CNN, on noisy static scenes or on a stream of over 125 samples.
- At 200 labels a round with a full buffer, the scene count takes 30% of a node's CPU, since both added and evicted rows count toward a recount.
