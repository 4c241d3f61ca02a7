# A node's score dips while labels keep arriving

- State: open only in a build without kernel heads, whose late nodes dip by up to 3.4 points. [Unmodified nodes](score-dips-in-label-stream.md#unmodified-nodes) dipped by at most 1.6 in 27 runs. The loss after a wipe [has its own file](wipe-loses-stepped-weights.md).
- Rank: 2
- Promises: P63
- Found by: [the audit](../audit.md), check `node_regression`
- Tests: `tests/sync/test_plan.py::test_average_is_longer_only_for_few_fresh_labels_beside_many_learned_ones`, `tests/sync/test_freshness.py::test_late_holder_reports_the_freshness_of_a_timely_one`, `tests/sync/log/test_labels.py::test_deletion_counts_once_in_a_survey_that_has_its_holder_twice`
- Expected to fail: `tests/node/test_label_stream_dips.py`, for late nodes with a linear head. No test shows the dip of a timely node.

## How it showed

Seven real processes receive 3 to 10 beam indices a round each. The node with only a camera fell from 95.1 to 88.6 over 40 rounds and recovered, on an overloaded machine.
Two other runs had dips of 2.4 and about 3.

## Method

The audit's seven nodes ran in the simulator, with its samples and label rates, for 105 to 130 rounds. A *drop* is the largest of any node by the audit's rule.
*Linear* runs have no kernel heads and no `local` model. Seeds 1 to 8 tuned.

## Three causes

**The served average was too short.** Release 0.4.0 does not dip on these samples. At a freshness `F` of 0.2, the rate `0.4 F` averaged over 12 entries.
The dips come in the same rounds with other heads, so they probably follow the noise of particular rows.

| least averaging rate | drop, seed 1 | 2 | 3 | linear, seed 1 |
| --- | --- | --- | --- | --- |
| release 0.4.0 | 0.8 | 0.7 | | |
| `0.4 F` | 2.4 | 1.8 | 1.6 | 2.5 |
| `0.15 F`; `0.03 F` | | | | 1.5; 2.4 |
| `0.12 F` | 0.9 | | | |
| a factor that rises from 0.12 to 0.4 with `F` | | | 0.9 | |

A long average costs a log that has much left to learn, so the factor also follows its evidence. These are points in lockstep, on seed 1:

| factor | `label-stream`, round 60 | a tenth of its rates, rounds 100; 250 | ten times its initial labels, round 130 | nightfall |
| --- | --- | --- | --- | --- |
| 0.4 | 82.2 | 59.3; 68.9 | 90.2 | 95.9 / 74.0 |
| by `F` alone | 82.2 | 57.5; 67.6 | | 95.1 / 78.5 |
| **by `F` and the evidence** | | 59.3; 68.5 | 90.1 | |

**A late holder reported about twice its freshness.** Its update had the novelty of several rounds and the decay of one. With every job taking 1.6 to 2.8 rounds from round 35 on,
the linear drop was 10.7 with the longer average alone, and is 3.5 with a decay for each step of the log. The camera node's mean score rose from 80.8 to 85.8. All failed audits had run on an overloaded machine.

**A survey counted a deletion twice.** On seed 5, a deletion of weight 15 in a fleet of 99 did not retrain the log. After a wipe 40 rounds later, one survey had 30, and erased 31% of the weights.
The wiped node had no earlier model, and lost 9.0 points. A survey now names the holder with the largest deletion, and of two subtrees that name the same one, only the larger counts.
[Smaller deletions](survey-counts-deletion-twice.md) have a file of their own.

## Results

These runs have a wrong batch that is deleted, a wipe and a restore. No node is late, and the second row includes other changes.

| commit | drop, seed 701 | 702 | 703 | mean scores from round 20 |
| --- | --- | --- | --- | --- |
| a5e00e82 | 0.8 | 1.8 | 2.8 | 92.7, 91.6, 91.3 |
| 9425af72 | 1.2 | 0.6 | **2.1** | 92.6, 91.6, 91.2 |

The 2.1 is a wiped node's first round; the other nodes of that run drop by at most 1.2. `district` and the real cameras without a shift were not run for these changes.

Three audits of real processes on 8 idle cores then passed `node_regression`: `operate` 722, `changes` 723 and `run` 725, with drops of 1.6, 1.1 and 0.8. On idle cores, `run` 701 had also passed at a5e00e82.

## What remains

- **A linear head still dips.** Four linear camera nodes drop by 3.1 points, and by 5.2 if all are late, on seed 1. At a5e00e82 they dropped by 6.3 and 9.1. In the seven-node runs that we read, every node kept its kernel heads for beams.
- **Late jobs train badly.** With all jobs late from the start, and before the second fix, the linear camera node averaged 70.5 points in place of about 87.

## Attempts that failed

These are the largest losses of four simulated nodes in 90 rounds, by the audit's rule.

| | seed 501 | seed 503 |
| --- | --- | --- |
| The linear head | 3.6 | 3.2 |
| A new snapshot whenever rows arrive and no slot is left | 3.4 | 4.0 |
| The kernel heads always have all of the weight | 1.9 | 2.1 |

Stacking compares squared errors, and gave the snapshot no weight in the deepest dips. The kernel heads halve the loss and do not remove it. They make a saved model four times as large,
and need a second pass through the encoders in each prediction. Neither was kept.

Wrong guess: that a ridge head masks one beam at a time. It does in the first 20 rounds, but in seed 1's dip of 2.4 points the worst beam kept a recall of about 70%.

| option | result |
| --- | --- |
| Fitting the fusion after a wipe | No gain: its parameters stay near 0. |
| 64 tuning steps in a first fit, or its delta scaled by the real unexplained variance | At most 0.5 points in the first round. |
| Linear discriminant analysis in place of the ridge head, in replays | 1 to 14 points above the linear head, with drops up to 1.5. Not built; it was not tried on real data. |
| Targets that spread an index over adjacent beams | With a Gaussian of 1.5 beams, the linear drop falls from 2.5 to 0.9, and nodes with beam labels gain 2 to 17 points. With `exp(-d / 2.5)`, lone nodes on nine synthetic and real sites rise from 37.4 to 44.0 top-1, but fall from 37.9 to 30.1 if the beams are not numbered by angle. It needs a test of that order, and is the most promising next step. |

## A related finding

In another audit, two nodes stayed 2 to 2.8 points lower for over 80 rounds after wrong labels were deleted. On the one that we read, a snapshot of round 16 had had all of the beam weight, and left when those labels arrived.
The held-out rows gave the next snapshot all of the weight too, so the retrained encoders were no better. A rollout and a wipe followed. It was not reproduced. None of seven simulations with a deleted wrong batch showed it either.

## Late nodes with a linear head

Four simulated nodes have the audit's samples with 32 values, linear heads and about 5 new beam indices a round each. From round 35 to 130, every job takes 2.8 rounds.
Their largest drops are 2.7, 6.7, 4.2 and 6.0 points on seed 2. Under other rounding, the largest was 2.8 to 5.8 in six runs of three seeds.
With jobs of 2.2 rounds the largest is 3.3 on seed 1 and 4.1 on seed 2. With timely jobs it is 1.8 in 99 rounds of seed 1, which is within the limit.
With [the movement limit](copies-disagree-at-bound.md), 6 of the seeds 1 to 20 exceed 2 points, by at most 1.4.
Seeds 1 to 3 pass with the default kernels, so we first took the bug for fixed. With AVX2, seed 2 loses 3.4.

## Unmodified nodes

The expected failure disables the kernel heads, which no setting does. These are the largest drops of its four late nodes at 2bb62d82 or 10e72ec9, without that patch:

| beams; initial labels | runs | rounds with only a linear head | largest drop |
| --- | --- | --- | --- |
| 32; 300, as in the test | 12 | not counted | 1.5 |
| 32; 1,500 | 2 | 0 to 9% | 1.6 |
| 4 to 16; 500 to 1,500 | 13 | 46 to 92% | 0.8 |

A node drops its kernel heads only where the linear head explains most of the variance, and did not dip there. So the bug shows only in the patched build.

## Spreading the targets

These have the patch, and seeds 1 to 12.

| targets | seeds over 2 points | largest drop | mean score from round 20 |
| --- | --- | --- | --- |
| The index | 3 | 2.8 | 82.9 |
| A Gaussian of 1.5 beams | 0 | 1.7 | 86.4 |
| A Gaussian of the Mahalanobis distance between the beams' mean features | 0 | 1.5 | 85.8 |

The last needs no order of the beams. Its width is 1.5 times the median distance to the nearest beam.
It was not kept: the targets would depend on each model's encoders, so their residuals could no longer be stacked, and it was not tried on real data.
