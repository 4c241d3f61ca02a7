# A node with few labels falls below its best score

- State: open: in 2 of 40 fresh fleets, a node with few labels falls 2.3 or 5.0 points below its best score without a fault, and nodes with about 500 labels lost up to 4.6 in audits and 6.7 in one simulation. A lone node with a new LSTM lost up to 11.
- Rank: 2
- Promises: P63, P65
- Scripts: `slow_round_drops_stepped_head`, with `--control`
- Found by: the fault search (K6)
- Tests: `tests/simulator/test_few_labels.py::test_fault_schedule_with_few_labels_has_no_failure`, `tests/simulator/test_few_labels.py::test_small_node_keeps_its_score_while_the_shared_encoder_gets_worse_for_it`, `tests/node/test_slots.py`, `tests/simulator/test_few_labels.py::test_no_node_falls_below_its_best_in_fault_free_fleets`, `tests/simulator/test_fault_search.py::test_fault_schedule_of_an_open_bug_breaks_no_promise`
- Expected to fail: `tests/simulator/test_fault_free_losses.py`

## How it showed

A node lost 19 points in fault seed 6502, and one lost 32 in seed 700583. Without a fault, a small node lost 2 to 4 points in 9 of
120 fleets.

## Cause

The shared encoder moves away from the node's task, slowly or by a lost fork, and under 15 held-out rows cannot show it. In both
seeds the winning branch had far more evidence, and explained almost none of the node's labels.

## Fix

The node [averages its outputs with two earlier models](../ensemble.md), whose heads are refitted. That page has the counts, the cost and
the attempts that failed. An average limits a loss and does not rule one out.

## What remains

| fleet | loss | cause |
| --- | --- | --- |
| 62033 | 3.2 | The current model of a node with 54 labels loses 7 points, of which its members recover 3. |
| 34 | 3.4 | The F1 of a node with 12 labels moves between 33 and 45 in the five rounds before its first member, near chance. It passed at fcd39c9 with a lower start, and failed at 22344a2. |
| 62029 | 2.0 | A node with 1,926 labels takes no member, and its score falls while its leave-one-out error falls too. |
| 62073 | 3.5 | The members of a node with 44 labels fade with its kernel heads. The sheaf's pull then adds 6 points in rounds 18 and 20, and none after round 30. |
| 62108 | 2.1 | The F1 of a node with 51 labels peaks at 64.5 and settles at 61, while its leave-one-out error does not rise. |

[The release checks](../release-0.4.0.md) have the losses under faults. An independent model also saw a node with 400 labels and its own task fall by 4 to 5 points
in 4 of 7 runs without faults.

These have no common cause that a node could observe. Earlier or heavier members would [withhold more of a real gain](earlier-models-withhold-gain.md), which the same few rows cannot show either.

## Attempts that failed

Each removes a rule and changes no constant. The first three columns give the worst loss in the fleets that suggested it.

| change | 62029 | 62033 | 62073 | failing unused fleets, of 71000 to 71029 |
| --- | --- | --- | --- | --- |
| None | 2.0 | 3.2 | 3.5 | 71011 by 2.6 and 71026 by 3.3 |
| The held-out rows do not lower the members' weight | 2.0 | 2.8 | 3.6 | not run |
| Members do not fade with the kernel heads | 2.0 | 3.2 | passes | the same two, by as much |
| That, and large nodes take members too | not run | not run | not run | the same two, by as much |
| All three | passes | 2.8 | passes | not run |

None was kept. The mean final score of the 148 unused nodes moved by at most 0.05, and members that never fade [cost a large fleet 0.4 points](../ensemble.md).

## With the mixture

The aim was at most 1 of 200 fresh fault-free fleets. Of 88 from seed 170000, just before e5c0f05b, and 30 from 170100 at dc06f9a1, three fail: 170031 by 2.5 points,
170065 by 8.7 and 170129 by 2.2. None of the 118 has a revert or a quarantine. In 170065, the current model of a node with 14 labels and one held-out row falls from 49 to 29 F1 points.

The second snapshot is nearly the current model, and lowers the first one's weight from a half to a third. Doubling the first one's prior on nodes with under three held-out rows cut the loss in fleet 34 only from 2.4 to 2.1 points,
and the mean largest drop of 16 replayed fleets from 0.91 to 0.86. It was not kept.

## The blockage threshold of a node with very few labels

In 24 replayed fleets, the three that fail each have a lone blockage node with 7 to 18 labels. Its F1 at the best threshold stays level, but that threshold is far below the served one,
where F1 varies least. So the threshold now has a factor of 0.55 up to 12 rows, which rises to 1 at 30.

| | before | after |
| --- | --- | --- |
| The losses of fleets 34, 170031 and 180013, which suggested the change | 3.5, 2.0, 4.9 | 2.3, under 2, under 2 |

A similar shift, of 0.14, gives these means on real recordings with 10 and 18 labels, over 12 seeds. Half of their rows are blocked; a site with rare blockage was not measured.

| | F1 | accuracy |
| --- | --- | --- |
| DeepSense powers | 51.2 to 56.3; 52.9 to 60.4 | 53.6 to 53.5; 55.8 to 55.5 |
| DeepSense boxes | 76.1 to 76.0; 78.5 to 78.6 | 74.5 to 72.1; 76.7 to 75.4 |

The replays also show a slow loss, of 3 points on one beam node: the reports of nodes whose slot has left decay, until five own rows decide the weights.
Remembering the largest pool cut that loss to 1, and the mean largest drop by under 0.1. It is not built.

## The release candidate

Of 200 planned fault-free fleets, 183 finished in the available time: 144 from seed 190000 at 1375c9a9, and 39 from 190160 at 22dd64c9. 3 fail: 190098 by 2.1, 190111 by 2.5, 190164 by 2.3 points.
They are not diagnosed, and the aim of 1 in 200 is missed. All fleets' 27,936 log entries have no revert and no quarantine.

At 52df7dd0, none of the 31 fleets 700 to 730 fails, which is too few to show a lower rate. 190111 passes there, and 190098 and 190164 passed shortly before.
No change was aimed at them, so their runs have probably only taken another course.

## A related report

In recorded fleets of real processes, a small node's F1 fell from 81 to 16, and one scored 34 on `local` after a purge beside a neighbour
with 83. The records are gone. Their clients delete and invert labels at random. In nine simulations of such clients, the drops of over
20 points that we read were on nodes with 3 to 18 samples left, and F1 fell to 0 with one blocked sample or none. On such a node `local` was
mostly within 10 points of `shared`, and once 29 F1 points below it. So the node's own labels are the likely cause.

## The expected failure

The small fleets' losses depend on rounding. Fleets 62073 and 210114 lose 3.0 and 2.5 points, and pass with `--perturb-weights` 1, 2 and 3. Fleets 34, 71026 and 170065 pass.
So the test has a larger node: it is unlinked, and has 1,000 labels and an encoder with two hidden units. Its first seed loses 2.8 to 5.1 points under five kinds of rounding, and its second 2.1 to 2.7.
That breaks the same promise. Three of its eight seeds do so with the default kernels, and the test fails at the first.
In the first seed, the current model falls from 73.8 to 67.6 in one round while the linear head's squared error falls. The kernel heads' leave-one-out accuracy jumps between 60 and 72 in those rounds, probably because their outputs for two beams nearly tie.
The cause may differ from the small nodes'.

Two more attempts failed, on the 118 nodes of 23 unused fault-free fleets from seed 300, over 45 rounds:

| | largest drop | nodes over 2 | mean drop | mean final score | the narrow node's seeds over 2, of 8 |
| --- | --- | --- | --- | --- | --- |
| unchanged | 3.05 | 1 | 0.23 | 76.43 | 3 |
| A reported gain never decays, which keeps the largest pool | 3.05 | 1 | 0.23 | 76.43 | it has no neighbour |
| The readings' head has at least 0.15 of the kernels' weight | 2.66 | 1 | 0.24 | 76.40 | 4 |

## The present size, and three more attempts

At 2bb62d82, 2 of 11 fleets that had failed before still do: 62073 by 3.6 points and 210114 by 2.9. Fleets 34, 62033, 62108, 71011, 71026, 170065, 190098, 190111 and 190164 pass, without a fix.
At 10e72ec9, 2 of 40 fresh fleets from 3100000 fail: 3100010 by 5.0 and 3100022 by 2.3.

Three of these four nodes have 10 to 85 blockage labels. Their best F1 that we sampled is in round 5, before the first snapshot, and their current model then loses 3 to 16 points.

| change | 3100010 | 3100022 | 210114 | 62073 | the narrow node's seeds over 2, of 16 |
| --- | --- | --- | --- | --- | --- |
| None | 5.0 | 2.3 | 2.9 | 3.6 | 4 |
| The weights' prior counts as 30 rows | 5.6 | passes | passes | 4.0 | 2 |
| The first snapshot in round 3 | 4.4 | 2.4 | passes | 3.5 | not run |
| Index targets spread over beams with similar features | not run | not run | not run | not run | 0 |

None was kept. The first two leave the largest losses. [The third](score-dips-in-label-stream.md#spreading-the-targets) concerns only beam indices, so it would pass the expected failure without helping the blockage nodes.

## 200 further fleets

At 0c5019ad, 3 of 200 fresh fault-free fleets fail. These are their runs at a8a60b4d, where no change was aimed at them:

| fleet | loss | node |
| --- | --- | --- |
| 4120158 | 3.0 | 11 distinct labels, stored many times. It scores 48.7 in round 5, before its first snapshot, and 39 to 43 from then on. |
| 4120159 | passes; it had lost 2.3 | Its run has probably only taken another course. |
| 4120180 | 2.3 | 12 labels at first. It peaks at 72.8 in round 50, and falls steadily to 70.0 in round 100. |

At bfc9cc1b, another node of fleet 34 loses 2.3 points. It has 61 blockage labels, scores 65.5 in round 5, before its first snapshot, and settles at 62. Stacking gives that snapshot, which scores 64.5, no weight from round 21 on.
No fix was tried. The test of that fleet expects this loss too.

## Fault seed 700534

This seed of `make release-check` fails with 0.6.0, and its test is unchanged. A node with 480 beam labels scores 84.8 in its third round, and 77.5 from its fifteenth: 6.7 points below its mean at the start.
With 0.5.1 it falls from 84.6 to 80.5, which is within its limit.

The loss is gradual, and two thirds of it precede the first snapshot in round 6. No fault touches the node then. Its linear head alone falls from 83.5 to 79.7, so the shared encoders get worse for it,
while its 45 held-out rows stay at 87 to 90. An earlier snapshot would limit this loss, but [did not help other fleets](#the-present-size-and-three-more-attempts).

## A lone node with an LSTM

The script `slow_round_drops_stepped_head` has one real node with 600 regression labels, a custom LSTM and rounds of 1 s. It scores 200 new rows at each of the first eight entries.
With `--control` there is no fault. All runs had eight cores.

| commit | runs at a time | trigger | runs of 24 that fall by over 2 points | largest fall | mean R² at entry 8 |
| --- | --- | --- | --- | --- | --- |
| 139a2c3a | up to 12 | none | 0 | 2 | 80.5 |
| 2078cd69 | up to 12 | none | 8 | 8 | 93.2 |
| 2078cd69 | up to 4 | none | 3 | 11 | 93.8 |
| 2078cd69 | up to 12 | slow evaluations | 3 | 6 | 93.1 |

So 0.6.0 scores 13 points more, and less steadily. The worst run went from 81 to 70 at entry 2, and had 88 at entry 8. The falls begin by entry 4.
The cause is not traced, and may differ from that of the other losses here. No test covers this case.
