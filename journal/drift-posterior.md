# A posterior over the antenna's orientation

Since 0.6.0, [declarations and local experts](site-changes.md) replace the inferred corrections of this entry.

## Problem

With the thresholds of [drift.md](drift.md), the worst tenth of the nodes was more than 1 point below `local` on two of
three report seeds of `drift` (1.7, 3.8), and on two of ten tuning seeds (1.3, 2.2). We saved every node's encoders,
reports and corrections in those runs, and read the worst nodes one by one.

| cause | example |
| --- | --- |
| No new label | Seed 4: two nodes score 2 and 8, and `local` 15 and 20. |
| Labels from during the turn, averaged into one step | Seed 0: displacements of 0.1, 1.4, 1.7, 2.4, 3.5 and 4.5 beams; 7 against 40. |
| A false step on one outlier after a report | Seed 2: 0.7, 0.1, 0.6, 2.3; the head fell from 73 to 12. |
| A false further step on three labels | `drift-fast`, seed 0: a right step of 12 beams, then a wrong one of 3; 22 against 55. |
| No report, because no neighbour had strong evidence of a small turn | Seed 2: 1.6, 1.6; 36, and 83 with a report. |
| A turn by about one beam on one or two labels, under the threshold | Most of the rest, 0 to 5 points each. |

Wrong guesses: the sheaf's pull and the interval between estimates. The listed nodes scored about the same without the
sheaf, and with a fresh estimate. Reports were not lost either: where the turn was large, they arrived by round 136.

## Decision

One hidden Markov model over segments of the history (`model/orientation.py`) replaces the thresholds, the repeated steps
and the search for the exact change point. Reports are a prior on the rows that arrived in the 64 rounds before them
(`model/rotation_reports.py`), and a node reports a probability, not a flag.

## Each change

Beam points of ridge heads on the mesh's saved encoders, with no sheaf, on `drift` seeds 0 to 5 (round 170) and
`drift-fast` seeds 0 to 2 (round 120). Reports are replayed on the real topology. *Harm* is the mean over 14 or 15 pairs
of run and round, against the earlier `local`. Each row adds to the one before.

| | no drift, change | `drift` | `drift-fast` | harm |
| --- | --- | --- | --- | --- |
| thresholds | 0.00 | 76.3 | 79.0 | -1.3 |
| posterior mean, first guess of the constants | -0.05 | 75.1 | 80.6 | -2.1 |
| a stronger prior after a report, lighter tails, a freer gain | -0.06 | 77.0 | 81.0 | -2.3 |
| scales that grow with the head's predictive variance | -0.01 | 77.1 | 81.0 | -2.3 |
| reports from the same model | -0.01 | 77.9 | 80.9 | -2.5 |
| reports as probabilities, credited to the last 64 rounds | -0.04 | 78.4 | 80.9 | -2.5 |
| for comparison: an exact report for the first new row, as `central` now has | 0.00 | 78.6 | 80.9 | -2.4 |

So better reports cannot gain more. Removed one at a time from the third row:

| without | loss |
| --- | --- |
| the first pass on half of the rows | 1.3 in `drift-fast`, and 2.9 ten rounds after its drift |
| the second pass | 0.8 and 1.3; a third gains nothing |
| the fitted gain | 1.8 in `drift-fast`; it costs 0.3 in `drift` |
| the mode for a continuing turn | 2.0 ten rounds after `drift-fast`'s drift, and at most 0.3 later |

Five labels during a turn and none after it still give only 33 to 49 points (24 to 49 before).

## What real data changed

On DeepSense 6G with 50 shuffled labels per node, two parts of that design failed.

- **The posterior mean.** One outlier 14 beams away moved a node's labels part of the way, and cost it 30 points of top-1.
  The estimate is now the mean around the offset of largest expected utility. No node then loses without a report, and
  the synthetic scores are the same. A utility scale of 0.03 instead of 0.06 loses 0.3, and 0.09 gains nothing.
- **Small probabilities as reports.** Noisy labels of an unchanged site give 0.01 to 0.08 on average, which would keep
  every neighbour's prior raised. Only the excess over 0.2 is reported, which costs 0.2 in `drift`.

A false report for the last three labels costs those nodes 2 to 8 points of top-1 (0 to 12 before). Consecutive labels
of a drive are not shifted on any 50-label node, with or without a report.

## Not built

- **Lower weights for shifted rows** gained 1.3 in `drift-fast` and lost 0.1 in `drift`. A Brownian prior on the head
  gained 1.7 to 2.6 there, against the thresholds, at a cost cubic in the rows. Neither changes the harm. After a turn by
  10 beams, the 30 rows since its end would score 3 to 6 points more by themselves, so this is the next gain.
- **The neighbours' shift**, for a node with no new label. It would help only because the testbed turns nearby sites
  alike, and would cost an unchanged rooftop among changed neighbours 80 points.

## The whole mesh

Simulated, 100 nodes, 0.1M parameters. Harm is the largest of rounds 170 to 200; the limit is 1. `local` has each
version's estimator, and gained 0.3 to 2.4 points. The second run also has a sheaf that conceals its sectors' positions.

| `drift`, seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| harm, thresholds (bc670ea) | -0.9 | -0.6 | -1.0 | -0.4 | **1.3** | **2.2** | 0.2 | -1.7 | -1.0 | -1.0 |
| harm, posterior | -2.1 | -1.2 | -0.5 | -1.7 | **1.7** | 0.4 | -1.6 | -2.6 | -2.9 | -1.3 |
| points at round 170, thresholds | 74.0 | 73.7 | 70.8 | 74.5 | 78.2 | 74.9 | 74.7 | 76.6 | 77.4 | 77.4 |
| points at round 170, posterior | 74.0 | 74.2 | 73.4 | 74.6 | 78.8 | 76.0 | 77.9 | 75.6 | 79.9 | 77.6 |

The posterior closes 99% to 104% of the gap at round 170. Before the drift, both versions correct beam labels in 0.17% of
the nodes' rounds. The second run is 0.13 points lower at round 100; the sheaf's part in that was not measured apart.

Seed 4 misses at round 170 only. Its two worst nodes (14.1 and 10.9) have had no label since the drift began, nor have
five more of its worst ten. At 0.05 labels a round that happens to 3% of the nodes, and no estimator of a node's own labels can
change it.

On `drift-fast` (seeds 0 to 7) and `drift-small` (0 to 6), the harm is at most -2.6 and -2.4, with `local` trained at the
first unexcused round only.

On the report seeds (`python benchmarks/targets.py DIR drift`, commit c0f3af8), the target is held from round 170, and the
harm passes 1 at one round in two runs:

- Seed 101, 1.8 at round 200 and under -3 before. It is not the drift. A node restarted 0.02 rounds before it was scored,
  served no model yet, and counted as 0 instead of 71. That explains the earlier 1.7 too, most likely.
- Seed 102, 1.7 at round 170 and negative afterwards. A node with 16 old and 3 new labels missed a turn, as `central` did,
  and followed it by round 180. Another scored 54 for ten rounds, between 83 and 91, after its third and fourth new
  labels. The estimate after the fourth may wait 8 rounds; a shorter interval for nodes with few arrivals is untried.

## Cost

The shift takes 6, 9, 18 and 17 ms for up to 50, 250, 600 and 1,024 rows of an unchanged site (3, 6, 16 and 17 before), and
6 to 21 ms after a rotation (6 to 25), on a loaded machine, once in 8 to 32 rounds. The estimate now follows the training
steps and shares the heads' forward pass, so the encoders train on a correction one round later than before.

## An outlier that confirmed itself

The final measurements showed a node of `district`, seed 102, falling from 88 to 0 at round 132 and staying there, with no
drift. Its 31st label lay 11 beams from the head's prediction. That gave an own probability of 0.43, which it reported. The
neighbours' shares returned it as a report of weight 0.05, and with that prior the same label turned the antenna. The 0.17%
of corrected rounds above had not shown how large a false correction can be.

In that run's 508 estimates, a report of weight 0.05, 0.2 and 1 for the newest row moved the labels by over a beam in 5, 8 and
9. So a weak report is nearly as dangerous as a full one. Replayed as under [Each change](#each-change), over 23 pairs:

| guard | `drift`, round 170 | harm | alone, round 170 |
| --- | --- | --- | --- |
| none | 78.7 | -2.37 | 65.7 |
| no weight for shares under 0.04 / 0.08 | 78.3 / 77.8 | -2.23 / -2.07 | |
| under 0.03, and ten times the outlier density | 78.2 | -2.24 | 60.6 |
| under 0.02, after subtracting 0.15 / 0.3 of the own report | 78.3 / 78.1 | -2.25 / -2.18 | |

A higher outlier density slows nodes that have no report, which are the ones that start reports. A floor alone failed a unit
test with four neighbours, where the echo is 0.057. We took the last row with 0.2. A true report from elsewhere can still meet an
outlier on an unchanged node, and a node with one neighbour that has no other still hears part of its echo.

| worst harm at a judged round | `district` 102 | 103, rounds 60 to 75 | `drift` 104 | 105 | 106 |
| --- | --- | --- | --- | --- | --- |
| before | 0.3 | 1.5 | 1.5 | 3.0 | -4.2 |
| with the guard | -4.9 | under -1 | 0.7 | 0.3 | -4.1 |

Only the first column was known when the guard was chosen. In `drift` 105 one node still turns by 3 beams where the truth is 1,
on one label after a true report, and falls from 65 to 16.
