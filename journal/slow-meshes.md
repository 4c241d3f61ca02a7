# Timeouts that follow a slow mesh

**An overload now costs steps, but no longer splits the log.** On 200 saturated nodes, a run has 16 elections in place of 160.

## Problem

[A run on too few machines](full-size.md#with-01m-parameters) split its logs into hundreds of branches, once entries took longer than the partition timeout to cross the city.

Long links alone did not show that at first: at 1.5 s a hop the logs had merged by round 28, and only at 4 s they stayed apart. The feedback needs a shared CPU.
So `--saturation` lets 16 nodes share a core, on which each datagram has a cost:

    python -m benchmarks.log_protocol scenarios/city-12000-streams.toml --engine-only --privacy --node-count 200 --rounds 28 --saturation 0.03 10

A node gets about 50 datagrams a round, so 30 ms each ask for 2.4 times the core. An entry then needs up to 10 rounds.

## Causes

- A head that arrived 2 rounds late expired just when its holders' timeout ended. They all elected within one round, before any broadcast could reach them.
- Nodes ignored a head that was older than 7 rounds, so the far side never returned to the sequencer's branch.
- The round trips did not follow the overload. A sample needs an answer to a first request, and those became rare. Timeouts stayed at 0.016 round while a hop took 0.2, so most requests were repetitions.

## Design

| rule | what it covers |
| --- | --- |
| The part of a head's delay that the path's round trips explain lengthens every timeout for the next entry, and a head's greatest age | A mesh that is steadily slow. An outage adds nothing, since its delay exceeds six times the path's. |
| The median delay of a node's last seven timers is the least one-way delay | The round trips, at once |
| That delay lengthens the running timeouts, by six times for each hop to the sequencer | The first rounds of an overload, when the last head had still been quick |

| elections; branches of the four logs at the end | 18 ms from the start, seed 1 | 30 ms from round 10, seed 1 | the same, seed 11, which tuned nothing |
| --- | --- | --- | --- |
| Before | 2 to 10 branches | 163; 11 to 20 | 160; 12 to 21 |
| The first rule alone | 1 to 3 | 158; 9 to 20 | |
| All three | 1 or 2 | 27; 2 to 6 | 16; 1 to 5 |

About ten of those elections start the logs. When the overload ended in round 20, each log had one branch by round 28. Neither the links of 4 s nor real machines were run again.

**Not built: timeouts that run only once a node's path to the sequencer has failed.** That would also cover an idle machine behind saturated ones, whose own timers show nothing.
But relays would have to announce a lost path, and one flapping link near the sequencer would start the timeouts of its whole subtree anyway.

## A young log and an isolated pair

A log outranked all newer ones from its seventh entry on. A pair takes a step in every round, so it got there before a fleet with slow steps, and [replaced that fleet's log](near-cohort.md#a-new-log-in-a-city).
A log is now established by its age of 6 rounds, with the last entry that may precede it. A pair that is over two rounds older can still win in a fleet's first rounds, since the oldest new log wins.
Ordering new logs by their evidence first was not tried: a few quick holders could then take over a city that is one step behind.
