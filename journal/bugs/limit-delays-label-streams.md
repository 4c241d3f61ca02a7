# The movement limit delays a label stream, and makes up only part of a long wait

- State: fixed: [scheduled activation](../scheduled-activation.md) has replaced the limit
- Rank: 2
- Promises: C3, C4, C88
- Scripts: `python -m benchmarks.input_shift CAMERA --simulate --seed 601`, `movement_limit_loses_streamed_labels --variant bus`
- Found by: independent models that tested labels, the core and the log
- Tests: `tests/sync/log/test_served_learning.py::test_served_weights_keep_up_with_a_label_stream_without_faults`

## How it showed

Six cameras follow nightfall 10 to 20 rounds later than in release 0.5.0. Each cell has the mean of the five nodes with labels, and the sixth without any, in one run.

| | round 20 | 30 | 40 |
| --- | --- | --- | --- |
| release 0.5.0 | 35, 10 | 82, 32 | 94, 80 |
| e285f965 | 36, 9 | 58, 9 | 81, 13 |
| with `-c sync.log.parameters.MOVEMENT.budget_fraction=1000` | 40, 11 | 83, 39 | 96, 80 |
| with the limit, since [every snapshot moves the schedule back](dead-holder-costs-accuracy.md) and bfcbbecf | 38, 12 | 77, 16 | 91, 37 |
| 0c5019ad | 34, 10 | 69, 11 | 84, 20 |
| b16082e1, on the same machine | 34, 11 | 62, 10 | 83, 31 |

Of three real nodes, one gets 15 labels a round for 100 rounds, and one is absent for 12 of every 20 rounds until round 160. The third scores 45 in round 100 and 87 in round 220. In release 0.5.0 it had 94 in both.

12,000 real nodes with arriving labels [close 74% of their gap by round 90](../where-the-time-goes.md), with 83.3 points. With another seed, release 0.5.0 had 91% and 86.8.

## Cause

[The movement limit](copies-disagree-at-bound.md) lets the served outputs move by 0.04 for each entry that all holders confirm. After nightfall, the gap to the training weights grows to 1.4.
From entry 60 to 81, the planned averaging rate is 0.08 to 0.28, and the applied one mostly 0.03 to 0.07. While a holder is absent, the served weights do not move at all.

The withheld rate is at most 0.75, so a quarter of the gap remains after a long wait. A snapshot then discards it.

The limit alone causes [the slower `label-stream`](../fix-costs.md#since-050). These are simulated runs of seed 202 at 0c5019ad:

| | rounds to the target | points in round 30 | 50 | 120 | probes over 0.05 after round 20, and the worst |
| --- | --- | --- | --- | --- | --- |
| 48160976 | 26 | | | 85.8 | |
| with `budget_fraction=1000` | 26 | 78.5 | 82.2 | 85.6 | 10, at 0.495 |
| with the limit | 65 | 75.0 | 79.1 | 85.6 | 2, at 0.058 in rounds 25 and 26 |

Up to round 75, that run has 236 limited entries. In 64%, the whole budget was free, and allowed a median rate of 0.024; the median plan was 0.21, and the gap 1.7.
The others moved nothing, each since a holder had not confirmed an earlier entry. Only 4 entries, all snapshots, left a free budget unused. So no movement that all holders had confirmed was withheld.

## Why it is open

The delay is the cost of keeping the copies within `disagreement_threshold` when any entry can be lost. A fleet that prefers speed can raise that threshold.

A maximum of 0.9 took the simulated third node from 75 to 88 in one run of a design that was not kept. It also moves the served weights closer to a single entry's training weights, and was not measured on static labels.
Keeping the training weights across a snapshot would need a larger snapshot, which release 0.5.0 cannot compute.

## Attempts that failed

Smaller steps might spend less of the budget on noise. We multiplied each step and its decay by 1 minus the withheld rate. That run scored 74.2 in round 30 and 78.7 in round 50, and reached a disagreement of 0.074.
