# Returning the sums of a large fleet

**Problem.** In release 0.4.0, 58% of the contributions were on time at 1,000 nodes and about 12% at 12,000; with 5M parameters, 28% and 2%.
The targets were 80%, 50%, 45% and 40%. [The round's page](../docs/design/round.md) has the design and its figures. The earlier design is that of release 0.4.0, whose
`benchmarks/log_protocol.py` measures it.

## Method

The engine takes 15 to 45 ms per node and round, so we chose the design in a packet model in C++, which is not in the repository. It has the testbed's links, the sliding
budget window, relays' headers and the tree's upkeep, but no elections, restarts or surveys. The engine's figures are from a driver of `LogEngine`, `Outbox` and
`LinkModel` without arithmetic, which has elections and moving buses, but no restarts. All are simulated.

## What each change gains

The model at 12,000 nodes, with 930-byte factors and central sequencers. Each row changes one thing in the design, which counted 0.38 to 0.42 on three seeds.
Each is one run of 16 entries. Changes that should not matter gave up to +0.05, so read smaller differences as none.

| change | on time |
| --- | --- |
| no pushes | -0.19 |
| a sum is offered only when it is complete | -0.18 |
| sequencers at random rooftops | -0.14 |
| no route queries (-0.21 at 1,000 nodes and three times the budget) | -0.09 |
| sums graded by their count, not by their share | -0.03 |
| no limit on the copies per round; no fewer projections (-0.05; -0.14 at 1,000 nodes) | -0.01; +0.03 |
| **pushes come from the neighbour that took the sum, not from the last entry's sender** (kept) | +0.13 |
| one beacon per log and round | +0.01 |
| one sequencer for all logs; with a shared beacon every 3 s | -0.04; -0.11 |
| 600-byte factors | +0.11 |
| three times the budget | +0.14 |

With 5M parameters and 1,100-byte factors, announcing to all and fetching without a wait took 0.24 to 0.36.

**The shared beacon was not built.** An earlier model, with an ideal tree and a budget that is empty at each round's start, gained 0.24 by it. With the sliding window, one tree for
four logs puts every repair and every further sum on the same relays four times. The beacon removed a third to a half of the failed hops, but queries repair those for fewer bytes, and only where a sum
needs it. Our parameters were tuned without the beacon, which favours our design. No node is shared by the logs, so elections are unchanged.

**Smaller entries were not taken,** although 600 bytes would meet the target in the model. Doubling the bytes saves [about three rounds](push-flood.md), and three times the
contributors [one or two](deep-meshes.md). With 5M parameters, a limit of 0.1 round on the mean delay gave 0.80 at 1,130 bytes, and 0.16 gave 0.78 at 2,970, on two different seeds.

## What failed

- **Offers with an expected time, and polls at that time.** Each delay made every ancestor poll. Offers and grants took 5 to 7 kB of the busiest nodes' budget, against 2 now.
- **Verifying the route every 2 s,** or once before the deadline: 0.15 and 0.17 against 0.26. Detours that were taken early then failed in turn.
- **Waiting for a quorum of last round's weight** in place of a deadline: 0.27 and 0.28 against 0.26.
- **Letting holders beyond the horizon send at once.** Their sums travel singly, and use the trunk's budget. That made four times as many further sums.
- **Switching to a shorter route without a failure:** about -0.05, since that neighbour does not wait for the sum.
- **Starting at 1,240 bytes.** At 3,000 nodes the engine's flood then took more than a round, and rounds 4 to 6 counted 0.13, 0.04 and 0.03. From 830 bytes they counted 0.27, 0.26 and 0.46.
- **Round trips from all offers.** Waits for the budget doubled the path delays, and with them the timeouts. A sample now counts for at most twice the least recent one.

## The engine

Seeds 1 to 3 were used for tuning. Before the changes below, 1,000 nodes counted 0.81 and 0.88 on seeds 101 and 102. Seed 103 counted 0.84, with 1,240 bytes one entry earlier. Before the last two fixes,
3,000 nodes counted 0.45 in rounds 4 to 11, against 0.32, and 0.55 to 0.66 after a handover that cost most of one step. A fleet of 20 nodes has 3% empty entries on four seeds, against 8%.

At 500 nodes, a district that was cut off from round 6 to 20 agreed again by round 28 (seed 101). Its catch-up took the factors to 175 bytes, and they had regained only 60 by round 32.

**The small start costs a small fleet accuracy.** `district` with real training, points on seeds 1 and 2:

| round | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- |
| the commit before | 71.2, 73.4 | 75.8, 77.7 | 77.8, 80.2 | 79.3, 81.3 |
| **two steps of 830 bytes** | 70.0, 71.8 | 74.7, 77.1 | 76.3, 80.0 | 78.4, 81.1 |
| one such step | 69.7, 72.4 | 74.9, 76.5 | 77.1, 79.2 | 79.0, 80.7 |

That is up to one round, so a small fleet starts at 1,240 bytes again. On the real lidar that gains 3.0 points at round 12, over 18 seeds.

## Size beats punctuality

A real run of 1,000 nodes with 5M parameters used a sixth of its budget, and scored 75.2 at round 10. In lockstep, 50 holders score this at rounds 5 and 10:

| factor bytes | 1,095 | 2,970 | 5,000 | 8,200, with half of the contributions lost |
| --- | --- | --- | --- | --- |
| points | 65.2, 71.7 | 72.3, 78.4 | 75.5, 80.0 | 74.6, 79.3 |

The limit of 0.16 round on the mean path delay was therefore wrong. It also overshot: it applied the squared ratio of a smoothed delay to each entry, which took one log from 5,067 bytes
to 1,116 even with a limit of 0.25, and sizes regrow by 8% an entry. The limit is now 0.42, linear, and reads the latest survey.

## The start of 12,000 nodes

**Problem.** One run of `benchmarks/log_protocol.py --engine-only`, seed 101, which takes 8 core-minutes a round:

| round | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| holders on the leading log | 0.44 | 0.47 | 0.78 | 0.97 | 1.00 | 1.00 | 0.97 |
| mean depth | 29 | 41 | 59 | 70 | 58 | 62 | 56 |
| contributions sent | 0.92 | 0.68 | 0.40 | 0.21 | 0.37 | 0.32 | 0.20 |
| counted | 0.12 | 0.16 | 0.12 | 0.07 | 0.03 | 0.08 | 0.03 |

Three logs handed over in round 8. These rounds are no better than release 0.4.0, and far below the model's 0.26 from random rooftops.
Rounds 9 to 14 counted 0.07, 0.16, 0.30, 0.21, 0.16, 0.23, with factors of 802, 673, 377, 380, 401, 766 bytes. We stopped the run there.

We traced the floods on a strip of 900 nodes with the same depth. There were three causes.

1. **The oldest log lost a race.** Its first entry took 0.013 round a hop. At round 1 each other log appended an entry with evidence, which outranks that one.
2. **A full budget repeats its timing.** A relay that has sent a round's bytes late can send the next entry only as late. The competing logs filled the trunk's budgets, and the delay lasted for rounds.
3. **The benchmark gave nodes no peers in their configuration,** so it elected random holders, often in outer areas. The table above has that defect. With peers, most rooftops elect themselves at time 0.

| change, each added to those above | mesh | result |
| --- | --- | --- |
| none | strip, seed 1 | 0.42 of the holders on one log after round 0 |
| The first entry goes to all neighbours at once: 0.003 round a hop. Factors of 1,240 bytes. | strip, seeds 1 and 3 | 0.69 and 1.00 on one log, but a fifth miss the second entry. Seed 3 counts 0.28 and 0.32 in rounds 2 and 3. |
| Three neighbours at a time; `is_fleet_large` gives 830 bytes and a horizon at once. | strip, seed 3 | None miss it. 0.24, 0.48, 0.58 and 0.60 in rounds 2 to 5. |
| The benchmark's peers | 12,000, seed 1 | 571 elections, 23 kB a node, and 0.51 on one log. This run had batches of four. |
| The election's greatest priority is 28, not 20, and first entries are not reported as rivals. | the same | 310 elections, 13 kB, and 0.99. Rounds 2 to 7 count 0.26 to 0.33. |

These changes were kept on the evidence of traces, and not measured by themselves: further sums beyond the fourth, no wait for a child past the last useful moment,
pushes from a neighbour with a shorter path, and the late second entry of an isolated log. Over 150 such logs had appended one at round 1.

A reserve of 0.2 of the budget counted 0.54 against 0.53 on the strip, and was not kept.

**Wrong guess: a shorter tree.** The broadcast's tree is still 50 hops deep, where the distances over all links, working or not, are 40. With pushes over shorter paths, it lost only 3 hops in six rounds.

**Wrong guess: a central sequencer.** A forced handover of all four logs took the mean distance from 40 hops to 35, but left the tree at 49. It cost 7 kB a node, and its entries had a fifth of the contributors.
The old tree's surveys then joined the new one's, and counted up to twice the holders. That lowers the counted fraction, which shortens the next term: 1,000 real nodes handed over every five rounds for good.
A broadcast entry now drops the older surveys, and terms grow with the log's age.

## Open

The page's figures are of 1375c9a9, on seeds 101 to 103.

- **12,000 nodes miss both targets:** 0.34 and 0.44 against 0.5, and 0.05 with 5M against 0.4. The runs are short, and the size at 5M had not settled.
  With 0.1M, a quarter to a half of the holders are beyond the horizon, and about a third of what is sent does not count. Most of that is large further sums that a repair has delayed.
- We chose large entries over the target at 5M. The evidence is from 50 holders in lockstep and 1,000 real nodes, not from 12,000.
- Surveys from beyond the horizon still arrive in bursts. Only those of a handover are dropped.
- A holder that joins a handover's broadcast over a longer path keeps it. A second announcement of a shorter path is untried.
