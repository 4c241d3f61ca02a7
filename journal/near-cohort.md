# Late sums, overlapping steps and the near cohort

**A sampled cohort now consists of holders whose sums can make the step, and its first steps are short.** In the engine, a step of a city takes about 1.25 rounds in place of 2,
and 100 to 400 members count in it on time. Overlapping steps were built and dropped, because they learn less than half as many plain ones.

## Problem

With [steps that wait for a quorum](quorum-steps.md), the daily city closed 76% of the gap (78.7 points, seed 1), while lockstep on the same city closed 88% with as many steps.
The 12,000-node city had only 13 to 17 steps by round 30.

Our reports had hidden the cause: they counted a sum that missed its entry as a contribution to the next. **Such a sum is nearly worthless.** Each basis is orthogonal to the one before it,
so the conversion keeps little, and that is discounted to a quarter. In lockstep, a quarter city whose sums are all one entry late scores 65 points in place of 83.

We then traced every contribution, with the engine alone. *Punctual* is the part of the members' weight that counts in the step after their own entry.

| at 799110e2, seed 1 | members of a step | punctual | rounds a step |
| --- | --- | --- | --- |
| `city-2000-streams`, first 8 rounds | 200 to 430 | 8 to 22% | 1.0 |
| A square of 5,600 nodes with 5M parameters, first 6 rounds | 770 to 1,400 in steps 3 and 4 | 13 to 19% | 1.5 to 2.5 |

Three faults fed each other. The surveys lacked the far holders, so the thresholds let twice to seven times too many pass. Those members' sums, mostly late, filled the relays' budgets.
And the wait for a quorum ended at twice the slot, which a model of the path delays had set at half a round, so the sequencer did not wait at all.

## Overlapping steps

A sum needs two rounds, so we first let two steps be open at once. The updates from entry n became entry n + 2, whose factor stayed on the basis of entry n. Nothing was converted.
It took about 300 lines: a schedule for each open step in `echo.py`, and no overlap at a snapshot, an election or a trace. On a deep line it gave an entry in every round, with full quorums.

| lockstep, 5M parameters, 4,900 bytes, a quarter city, seed 1 | points |
| --- | --- |
| 15 steps without a delay | 80.3 |
| 27 steps, one entry of delay | 78.1 |
| 27 steps, a mix of one and two | 76.9 |
| 27 steps, two entries of delay | 73.7 |

Less momentum, shorter steps and a look-ahead recovered part of that in a faster model: at best 84.3 points, against 85.2 for 15 plain steps.
**Wrong guess: that a delay of one entry costs 1.3 times the steps,** as an earlier study had it. Both open steps find the same directions, and each takes them at full length.

## What a step is worth

The same faster model, with [folded updates](folding.md) and 200 members, decided the rest. 0.3 points are 1% of the gap.

| steps | 1,600 bytes | 2,450 | 4,900 | 9,800 |
| --- | --- | --- | --- | --- |
| 10 | | | 83.9 | 84.6 |
| 15 | 84.2 | 84.8 | 85.2 | 85.5 |
| 20 | | 85.6 | 85.6 | |
| 27 | | | 85.7 | |

Losing half of the sums, in place of a fifth, costs 0.45. So up to 20 steps, a step is worth more than the slowest third of the cohort.

## Design

These apply if a log has more holders than a cohort has members. Smaller fleets need every holder, and are unchanged.

| rule | reason |
| --- | --- |
| A holder is a member only if its sum can arrive by the slot, or within the round | It keeps its privacy budget, and its bytes stay off the relays. The survey counts it as unable, so the thresholds fill the cohort with near holders. A survey that lacks the far ones no longer matters. |
| In the first 24 steps the slot is at most one round, if that covers 20% of the value | The table above. Later slots cover 85% again, so distant districts get their turn. As near holders spend their budgets, their value falls and the slot moves outward. |
| A sum that misses its step is dropped | It adds nothing over being lost. |
| The sequencer waits at least 0.25 round after the slot, and up to two rounds for a quorum | Detours delay a trunk by 0.1 to 0.2 round. The expected weight is too low while labels arrive, so the quorum alone ended steps early. |
| All kept surveys compete | One with a fifth of the holders had emptied an entry as an outage. |

| engine alone, seed 1, first 13 to 15 rounds | members of a step | punctual | rounds a step |
| --- | --- | --- | --- |
| A square of 2,800 nodes, 5M, 3,000 bytes; a slot of 1.1 and a quorum of 60% | 190 to 570 | 53 to 68% | 1.25 |
| The same with a quorum of 80%, which was kept | 200 to 480 in one log | 51 to 66% | 1.25 |
| `city-2000-streams`, with that | 200 to 320 in one log | 41 to 58%, and 14% in one log | 1.0 to 1.4 |

The least wait and the slot of 1.0 came after these runs. [The run at full size](full-size.md) has all rules together.

## A new log in a city

Three more faults showed in the first steps.

| fault | seen | rule |
| --- | --- | --- |
| A log of two isolated holders replaced the city's in round 9, which lost four steps | Once, in a square of 2,800 nodes. A log was established after six entries, and then outranked every new one. The pair had them first. | A log is also established once its cohort is sampled. A smaller fleet's is [established by its age](slow-meshes.md#a-young-log-and-an-isolated-pair). |
| The role stayed behind a saturated relay, and 2% of the weight counted | In one of four logs there, with 0.1M parameters. The slot was under 0.8 round, so no successor was sought. | A sampled cohort always seeks one. |
| Position's first full step came in round 13.7, and its handover in 15.5, although rooftops could contribute from round 10 | At full size. Holders without a privacy budget have no value, so the slot and the sequencer's place ignored them. | In a sampled cohort, every holder has a value of at least 1 for those two. |

## Where the time of a step goes

An entry took 4.8 s to reach the mean holder of a corridor of 1,200 nodes, over 41 hops, with 4,900 bytes and overlapping steps. Hops on which the entry was pushed, and three of its chunks had already
passed, took 51 ms. The six hops on which a node had to request it took 253 ms each, or a third of the time. A sum takes about 90 ms a hop at 3,000 bytes.

The packet model's best design took 14.7 s for a step of all rooftops, with sums sent in slices. So no design that we know brings the whole centre into one round, and the cohort's radius is the lever.

## Open

- In the daily city, 45% of the relays on a trunk have under 30% of their budget free. A node sends 21 announcements and 9 requests a round, which is much of its 15 kB. One saturated relay held a log's trunk for 0.6 round.
- The expected weight is a half to two thirds of the members' real one in the first ten steps.
- A holder beyond the slot of 85% contributes only if the others' value falls, which it does not with unlimited budgets.
