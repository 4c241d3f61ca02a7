# The search over long faults

**Problem.** 10,000 random fault schedules had passed while a day alone cost a node 43 points. Those schedules last 44
rounds, train 1,500 parameters on 8 to 24 labels, and score nothing.

| choice | reason |
| --- | --- |
| Named episodes, not independent random events. | A lone survivor takes an outage of all other nodes, which independent events almost never give. Seeds take the 13 episodes in turn. |
| 4 to 8 nodes, in groups of 1 to 3. | A day costs 8,640 rounds of each running node, at 20 to 50 ms. One rich node is enough to make the encoder worth losing. |
| A full day in 8% of the seeds; otherwise log-uniform, cut at 2,160 rounds. | 200 seeds are 0.96M node-rounds, and 1.27M without the cut. |
| The report's checkers, with no exceptions. | The small groups make `regression` stricter than in any scenario: one node's fluctuation is not averaged away. |
| Every fifth round is scored for 100 rounds after an event, then every hundredth. | A decay over hours needs no more. |

## What it finds

The worst loss of any group, in points, before and after branches were ordered by their labels (`forks.md`):

| seed | episodes | before | after |
| --- | --- | --- | --- |
| 0 | poor side, survivor | 11.9 | 2.0 |
| 4 | survivor for 1,500 rounds | 20.4 | 2.8 |
| 5 | empty node | 17.7 | under 2 |
| 8 | wiped rich node, poor side | 9.3 | 3.4 |
| 11 | late joiners, survivor | 18.2 | 9.3 |
| 12 | new labels at a cut-off node | 16.7 | 13.2 |
| 17 | survivor, rich side | 18.2 | 3.2 |
| 19 | duplicates, survivor | 24.3 | 2.6 |

| later finding | seeds | cause |
| --- | --- | --- |
| A cut-off node with 10 to 30 labels loses 9 to 13 points. | 11, 12 | We first blamed the sheaf, but half stayed with `sheaf.mode=off`: the anchored branch still moved toward the node's own rows. The other half was the neighbours' projections, which expired. |
| Every poor node dips by 3 to 4 points at a heal, also on the winning side. | 8, 14 | We guessed the snapshot's rounding. It was the served average, which fell onto the raw weights. |
| A wiped pair stays ready after the fleet returns. | 33 | See `readiness.md`. |
| A head with 20 to 45 labels flips between two levels, up to 20 points apart. | 8, 11, 30 | Absent with `sheaf.mode=off`. |
| Poor nodes peak near round 25 and then lose 3 to 7 points. | 15, 16, 21, 26 | Also with `sheaf.mode=off`. Probably the encoder memorises their rows, most where no rich node labels their task. |

The last two need no fault. With `--no-faults`, 13 of the first 32 fleets broke the 2-point limit within 100 rounds, by at
most 3.9 points. We did not merge the poor groups to average that away: on 19 seeds without a lost disk, one group of all
poor nodes still failed 7, and a lone survivor is judged alone in any case.

## After those causes were addressed

Of seeds 101 to 152, the 26 with at most 450 rounds ran on 41978a9. 19 pass. The other 7 have only `regression` findings:

| seed | group | points | observation |
| --- | --- | --- | --- |
| 110 | one node with 16 distinct labels | 8.2 | When its wiped neighbours return, it falls to its level without the sheaf, and recovers in 30 rounds. Withholding the projections of nodes that are catching up did not prevent it, and was dropped. |
| 108 | one node with 14 labels | 7.0 | A slow, noisy decline during an outage of the centre. |
| 141, 145 | one node with 10 to 20 labels | 3.6, 4.3 | In 145 before any fault. |
| 107, 119, 128 | `near`, `far` | 2.4 to 3.2 | Not examined. |

## A reconstruction loss against memorisation (rejected)

An auxiliary loss that reconstructs the input from the features cut 8 failing seeds to 5, but cost `district` 0.4 points.
With `encoder.privacy=off`, 6 of 6 failing seeds passed and scored 4.7 points more, so the privacy noise and budget are part of the cause.

## Whole days

At 0f526cc, 13 schedules with a fault of 8,640 rounds ran, at 150 to 2,100 core-seconds each. Seeds 1, 3, 31, 68, 83 and 121 pass.
Seeds 40, 66, 71, 91, 139, 180 and 196 fail; the three that we read (40, 66, 71) have only `regression` findings, 16, 100 and 362
of them. Four of the seven have a cut-off rich side. Their sizes and causes were not examined. Of 67 short schedules at about
6f4e319, seeds 46, 98, 110, 141, 145, 181, 183, 207, 232, 241 and 256 fail `regression`. The 200 schedules have not all run.

## Causes of the day-long failures

At b5bdf87, 11 of 120 fleets fail without faults, and 15 of the 102 schedules of at most 500 rounds fail with them. Eight of ten
fault-free failures that we read are blockage nodes, most of them beside a rich node that labels only beams. The day-long
failures have two shapes:

| shape | seeds | points |
| --- | --- | --- |
| The poor nodes' privacy budgets are spent, and the rich node trains on for thousands of rounds. Features of the task that it lacks erode. | 71, 139 | 8.7, 9.1 |
| The rich node is cut off and trains alone. Its branch wins at the heal. | 31, 40, 66, 196 | 2.6 to 4.1 |

We guessed that both end if an anchored branch's steps are summable, and scaled them by (30 / steps)^2. With the kernel
heads and days cut to 1,000 rounds, that changed nothing: 4.8 against 5.0 points on seed 31, 2.7 against 2.9 on 66, and 5.5
against 5.2 on 139. It was dropped.

## Fault-free fleets with the kernel heads

[memorised-rows.md](memorised-rows.md) has the cause and the fix. This section is from before it.

The kernel heads raise the poor nodes by 1.5 points (69.6 to 71.1 on 22 fleets), and make them less steady: 14 of 45 fleets
broke the 2-point limit at 0dff9d2, by at most 5.0 points, against 11 of 120 before. Most are nodes with 10 to 60 blockage labels
that peak between rounds 20 and 45. Replayed samples were one cause (`sample-buffer.md`). These were tried on 24 fleets that had
failed at some commit, and none was kept. The last two rows ran after the kernels' gate was changed.

| variant | fleets that fail | poor nodes' mean |
| --- | --- | --- |
| unchanged | 11 | 68.9 |
| the kernels' weight fixed at 1 | 11 | 68.9 |
| a prior 9 times as strong on the kernel's tuning | 10 | 68.8 |
| no head on the stepped weights | 7 | 67.5 |
| a slower average of the stepped weights | 8 | 68.5 |
| that, and encoder steps that vanish after step 20 | 6, one by 8.9 points | 68.4 |

At ea8de63, 29 of all 120 fleets fail without faults, three by over 5 points and one by 9.4 (seed 37). The poor nodes' mean is
72.8, against 71.8 before. Of the 25 schedules of at most 160 rounds, 7 fail with their faults, by at most 4.9 points.

## What moves when nothing changes

We traced the served weights of seeds 40, 66, 71 and 139. Once the poor nodes' budgets are spent, the branch is anchored at a
training fraction of 0.2 to 0.5, and still drifts linearly: by 10 to 20% of its norm in 400 rounds. A cut-off rich node does the
same, and the poor side meets the whole drift at the heal. So both day-long shapes have one cause.

| change | evidence |
| --- | --- |
| A training fraction of 0 on every anchored branch (not kept) | The drift ends, and seed 66 passes. But a fleet that loses 6% of its weight for good would never learn again. |
| The served average converges unless labels are fresh ([shared encoder](shared-encoder.md)) | Seed 139 loses 3.0 points in 2,000 rounds, by fluctuation, and has no trend. |
| Freshness is durable | A power cut had made every label fresh: seed 15 lost 4 points afterwards. |
| The stepped weights and the kernels' tuning resume after a restart, and settle ([kernel head](kernel-head.md)) | Of 10 schedules with faults cut to 80 rounds, 9 failed before this and the previous row, and 2 after. |

Our guess that the anchor needed a new rule was wrong: it is unchanged.

## The 200 schedules

`python benchmarks/long_faults.py --seed-count 200`, with and without `--no-faults`. The eight costliest ran at 6de77b2, and the
rest at 181c1f0. Both precede the new local optimizer and the last changes to the heads. A whole day takes 40 minutes or more.

| | finished | fail | a group loses over 5 points |
| --- | --- | --- | --- |
| without faults | 200 | 19 | seeds 34, 90, 107 and 175, by 6.4 to 8.9 |
| with faults | 196 | 36 | those four by as much, and seeds 60, 86 and 154, by 5.8, 5.6 and 11.2 |

**Both targets are missed.** Every failure is a `regression`. Seeds 1, 40, 71 and 91 had not finished. The erosion is gone: seeds 66 and
196 pass a whole day with the rich node cut off, and seed 139 loses 3.0 points by fluctuation, from 9.1. A control ends at round 100, so
it has less time to fail.

| remaining shape | seeds |
| --- | --- |
| A lost fork against a branch that trained apart, or on another task. The blend is absent or does not cover the first rounds. | 11, 31, 90 |
| A node with 12 to 21 labels fluctuates by 2 to 4 points over hundreds of rounds, probably with the sheaf's sections. | 34, 60, 146 |
| A wiped node with few labels scores below its earlier level just after its catch-up. | 72, 111, 163 |
| A late joiner changes from LOCAL to a young log. | 86 |

Seed 154 was not examined.
