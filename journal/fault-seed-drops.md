# Score drops in the fault schedules

## Problem

At 0e7ef89, 16 of the seeds 0 to 999 of `benchmarks/fault_seeds.py` failed. We traced every round of the failing nodes: the
test score of each candidate, with and without its kernel heads, the logs' evidence, the weights' movement and the drift correction.

| cause | seeds | example | fix |
| --- | --- | --- | --- |
| A false antenna rotation on 2 to 4 arrivals | 335, 516, 768 | 39 to 4 | Lower prior odds (below). |
| A change of branch without a blend | 219, 458, 712, 834 | 78 to 47 | One rule for all discontinuities (below). |
| A restart discarded the stepped weights' average | 652 | 61 to 50 | [Kernel head](kernel-head.md). |
| The encoder memorises the node's rows | 33, 574, 703, 765, 778 | 65 to 42 in 8 rounds | The same. |
| An election | 17, 889 | | Not a score. |
| None: it passed at 4f492f9 | 817 | | |

We had guessed that 768 was a switch from LOCAL to SHARED with stale heads. SHARED had scored 4 for seven rounds, on rotated
labels, and the switch only exposed it. The held-out rows preferred it by 20 points, since they were rotated too.

## False rotations

The rows were real outliers: in 768, two consecutive arrivals lay 9 scales from their predictions, in one direction. No test on two
rows can tell that from a turn, and 1,000 seeds make about 20,000 estimates. So the prior odds must bound the rate.

Beam points of the moved group in `drift-small`, seeds 1 and 2. The turn is at round 50, and the expectations apply from round 110.

| `UNREPORTED_ODDS`, `REPORTING_ODDS` | round 70 | 80 | 110 | 130 |
| --- | --- | --- | --- | --- |
| 7e-4, 0.06 (before) | 80.4, 76.1 | 80.6, 80.3 | 82.2, 85.3 | 83.1, 85.5 |
| 1e-6, 0.06 | 80.4, 74.7 | 80.6, 76.9 | 82.2, 85.1 | 82.9, 85.7 |
| 1e-6, 0.01 | 80.4, 74.1 | 80.6, 77.1 | 81.9, 85.3 | 82.8, 85.4 |
| 1e-5, 0.003 | 80.4, 74.1 | 80.6, 78.4 | 81.9, 85.1 | 82.8, 85.4 |

At 1e-5, two outliers still turned a node, so we first took 1e-6 and 0.003. `drift-small` had hidden the cost, which falls on nodes with few
new labels. Without a report, `benchmarks/drift_heads.py` gave 76.5 instead of 81.0 after a small turn, and 50.8 instead of 64.6 after a large one.
These are beam points in `drift`, seed 1, of the centre and the buses:

| odds before the last 3 rows; before earlier ones; reporting | round 150 | 170 | fault seeds with a false turn |
| --- | --- | --- | --- |
| 7e-4, 7e-4, 0.06 (before) | 65.0, 70.4 | 74.3, 77.7 | 335, 516, 768 |
| 1e-6, 7e-4, 0.06 | 65.2, 69.0 | 72.5, 77.7 | 118, 335, 850 |
| 1e-6, 1e-6, 0.06 | 64.4, 69.0 | 72.5, 69.3 | 118, 335 |
| 1e-6, 1e-6, 0.003 | 57.5, 59.2 | 72.2, 69.3 | 118 |
| **1e-6, 3e-5, 0.003** | 59.3, 59.0 | 72.8, 77.9 | 118 |

The seeds ran on different commits, and the first row on all 1,000. At round 200 the last row equals the first within 0.2 points. We chose a slower recovery over a wrong answer on an unchanged site.
In 118 a neighbour with shuffled labels reports a turn, and two ordinary rows then move the labels by one beam.

With index labels, the confirmation of a turn counted only exact hits. A true turn with 30 new labels gave a statistic of 1.7 to 2.6 against the
threshold of 2.4, and was missed in 5 of 7 runs. An adjacent beam now counts half, which gives 4.0 to 4.3. False turns on real lidar were not measured again.

## Discontinuities

The change of a node's score in one round, on 203 seeds before the fix:

| event | count | mean | worst |
| --- | --- | --- | --- |
| A fork between young branches, which was exempt | 14 | -5.1 | -31 |
| A fork over a distance of 0.2 to 0.6, mostly under the threshold of 0.5 | 29 | -2.0 | -52 |
| LOCAL to SHARED | 122 | 0.2 | -35 |
| A fork with a blend | 43 | 1.6 | -1.6 |

Now any lost fork or switch that moves a served encoder by a quarter of its norm retains the last model, under LOCAL and during a
catch-up too. The blend ends early once the log has four times the retained evidence, so a start's forks cost few rounds. The end of a
rollout has no blend: its two models may need different code, and `promote` must take effect.

RETAINED kept its stepped weights after the labels behind them were corrected (seed 6266: 70 points instead of 75). It now steps once after an edit.

## Rollouts that accepted a worse encoder

Seeds 662, 1061 and 2721 accepted an encoder with one hidden unit, at a loss of 7 to 21 points. The score on 50 rows has a margin
of 20 points, and ten rounds on the same rows add nothing. The squared error is far more precise. On nodes with 30 or more scored rows:

| true difference in points | comparisons | significantly negative in score | in squared error |
| --- | --- | --- | --- |
| -10 to -5 | 44 | 14% | 57% |
| -5 to -2 | 116 | 1% | 31% |
| -2 to 2 | 275 | 0% | 7% |

So a node's veto and a blend's extension also use the error, if the score is no higher, and the error is pooled like the score. A
score that is lower by one standard error extends a blend only if the error agrees: by itself it kept equal models blended for good. Under
10 rows, neither says anything about LOCAL against SHARED: their correlations with the true difference are 0.07 and 0.15.

In 662 a paused node skipped the comparison as an outdated disk, on nine rows of its own against 48 pooled ones. Its own gain must now
be clear if the pooled error is much larger.

A fleet with only consecutive frames has no independent row. Dependent rows would favour whichever model memorises more, and label
evidence would accept any architecture. So there is no safe default, and the status's `required_action` names the two ways out.

## LOCAL

- **Shrinking its last updates gained nothing.** A few new rows earn one update of full norm. We blamed that for a drop of 8
  points in seed 579, but the drop stayed: the head's weights had moved. Small fleets scored the same within 0.2 points.
- **A log replaces it at 32 labels and half of the node's,** or at all of them if that is less. Plain half cost four nodes with 30
  samples 2 points on 256 features. Seeds 4297 and 6462 had served it at 20 and 9 points below SHARED. LOCAL minus SHARED in points, over 700 seeds:

| labels | expected evidence under 1/4 of them | to 1/2 | to 3/4 | more |
| --- | --- | --- | --- | --- |
| up to 24 | 2.2 | 1.3 | 1.2 | 0.5 |
| to 40 | 1.7 | 0.4 | 0.2 | 0.1 |
| to 80 | 1.0 | 0.0 | -0.5 | -0.7 |
| to 200 | 0.2 | -0.1 | -0.1 | -0.3 |

- **A switch to it on the score needs a lower error too.** In seed 7695, six rows gave an untrained LOCAL a significant lead of 67 points.
- **It cannot be deleted.** Even with the head on the readings, four nodes with 18 samples lose 4.2 points of top-1 on 256 features
  without it, and 8.6 on images (`benchmarks.small_fleets`, seeds 1 and 2).

## The limit

2 + 100 / sqrt(labels) is now capped at 22 points for beams and 52 for F1, and a node with both tasks gets the mean. On 2,809 nodes that added
no failure. A cap of 43 for F1 and 18 for beams added one, and a factor of 80 added eight.

## What remains

[ensemble.md](ensemble.md) has the later fix for the first two kinds.

With the code of 5a5e307, 6 of the seeds 0 to 999 fail under the tighter limit: 42, 131, 219, 492, 579 and 995.

| kind | seeds | why it stays |
| --- | --- | --- |
| The shared encoder gets slowly worse for one site or task. | 42, 571, 4434, 7527, 7764 | Retaining the best earlier model would need a significance test on the same few rows in every round, and would keep healthy nodes blended. Not built. |
| A blend ends on a winner that is worse here, and under 15 rows cannot show it. | 219, 995, 6502 | A permanent blend would double the CPU, and never be in sync. |
| A rollout accepts an encoder that is 7 points worse. | 492 | Its own 83 rows gave +2 points and 13% more error, both within the margin. |
| A head's weights move with two new rows. | 579 | [Kernel head](kernel-head.md). |
| A node is wiped during a rollout to a far worse encoder. It serves that, or refuses past the bound. | 131, 7538, 7673, 7819 | [Readiness](readiness.md). |

In seed 118, a group of 32 rows that had just begun to train also looked like a residual change, at log odds of 21, and cost about 2 points.

**The upgrade from release 0.1.0** (`benchmarks.fleet_upgrade --stages upgrade_release`, real processes). The largest drop of a node was 2.9, 1.3
and 2.8 on seeds 2, 1 and 3 at 181c1f0: a node with 30 samples, for 5 to 10 rounds, while its new kernel heads moved. With the heads that settle, at
fec0e2d, seed 2 gave 1.4.
