# Averaging a small node's earlier models

## Problem

At 3f129c4, 15 of 120 fault-free fleets broke the 2-point limit. Six had [a node with copies](bugs/few-copied-samples.md). In the
others a single small node lost 2 to 4 points after an early peak, which its few held-out rows cannot show.

## Method

Those 120 fleets were recorded once, with each node's test outputs. The served model does not affect training, so averages could be
replayed. The replay leaves out the nodes with copies, and has no exemptions.

| served outputs | fleets over 2 points | worst | mean score at the end |
| --- | --- | --- | --- |
| the current model | 10 | 4.0 | 75.05 |
| its even mean with those of rounds 6 and 12 | 0 | 1.6 | 75.14 |
| **and a member leaves at 0.7 of its leave-one-out error** | 0 | 1.9 | 75.17 |
| at 0.9 | 3 | 2.7 | 75.18 |
| at 0.7, or at 4 times its evidence | 2 | 4.0 | 75.13 |
| **at 0.7, or at 8 times the evidence beyond the node's own labels** | 0 | 1.9 | 75.17 |

On 107 of them, one member from round 10 left 2 failures, and members from rounds 10 and 20 left 3.

## Decisions

| question | choice |
| --- | --- |
| The members' weight | The least-squares weight on the held-out rows, with the even mean as its prior and its limit. |
| Large fleets | The prior is scaled by the kernel heads' weight. Without that, a district of 37 nodes lost 0.4 points for good. |
| Drift | Members take the current model's correction. Three estimates could disagree on a turn. |
| Storage | Their heads are refitted and rewritten when the rows or the correction change. Their frozen weights are a record of their own. |
| Pins, the archive and `export` | The served model holds its members in `private`, so these copy them like any head. |
| `encoders_in_sync` | It is [false beside a member](bugs/sync-flag-ignores-earlier-models.md) from `local` or a lost branch. |

## Wrong guesses

- That a log with far more evidence may replace a member if its head beats the readings' head. In fault seed 6502 their errors were
  0.93 and 0.96, and the node lost 14 points. The log's model must now fit the node's rows about as well as the member, or explain half of their variance.
- That a slot can stay empty for some rounds. In seed 700583 a fork was lost in those rounds.
- That an error ratio of 0.7 means something on 16 rows. Of the fleets 1000 to 1119, three nodes with 12 to 19 labels lost 2.0 to 2.6
  points, two of them when a member left. The ratio must now also exceed its sampling error.

## Results

The later column also has the other fixes up to fcd39c9. No limit changed.

| check | at 3f129c4 | after |
| --- | --- | --- |
| `long_faults.py --no-faults`, failing fleets | 15 of seeds 0 to 119 | 0 of the unused seeds 2000 to 2119; 34, 90 and 175 pass |
| Fault seeds 995, 6502, 700165, 700348, 700534 and 700583 | 2 fail | 0 fail |
| Other fault seeds | 0 of 107 fail | 0 of the unused seeds 30000 to 30999 fail |

A part of [the fix for copies](bugs/few-copied-samples.md) was undone after those runs. It applied to two of the 120 fleets, of which
2111 then failed by 23 points, until the recall head.

A last search ran unused seeds at 78edfff. It was to cover 120 fleets and 1,000 fault seeds, and was stopped early for lack of CPU.

| check | result |
| --- | --- |
| Fault-free fleets 62000 to 62099 | 3 fail: 62029, 62033 and 62073, by 2.0, 3.2 and 3.5 points. So does 62108, by 2.1, in an unfinished range. |
| Fault seeds 52000 to 52359 | None fails on a score. 52065 fails `availability`, as does 52380 in an unfinished range. 52242, 52289 and 52353 fail `sync_flag`; in the first, the checker read a field that the answers had already overridden. All five pass with the [corrected checkers](test-review.md). |
| K6's seeds, at d9a8fa2 | The six fault seeds and the fleets 90 and 175 pass. Fleet 34 fails by 3.4 points. |

So the members take the failing fleets from 15 of 120 to 3 of 100, and [the bug stays open](bugs/few-labels-fall-below-best.md).

## Cost

| | without members | with them |
| --- | --- | --- |
| `district` cut to 37 nodes, seed 1: score at rounds 10, 20 and 60 | 83.2, 85.5, 86.2 | 83.0, 85.4, 86.3 |
| Its first scored round with 80, 82 and 85 points | 7, 8, 20 | 7, 9, 20 |
| Its CPU seconds, with the scoring | 204 | 290 |
| A node with 80 samples and 100,000 parameters: ms a round, without and with a new sample | 152, 219 | 162, 277 |
| Its microseconds for one prediction | 42 to 45 | 66 to 107 |
| Its private records, in MB | 0.4 to 0.5 | 1.4 to 1.8 |
| `small_fleets`, 70 samples of 256 features, seed 1: top-1 at round 30 | 55.3 | 53.6 |

The last row is a fleet that still learns slowly after round 12, which the members hold back. Times are from a loaded machine.
[One seed of the ray-traced city](bugs/worse-than-alone.md) was run again. The real datasets and the long schedules with faults were not.
