# Late sums in fleets of 100 nodes

## Problem

100 streaming nodes (five times `label-stream`) score 5 points less over the mesh than in lockstep. [We had blamed](rounds-to-target.md) their depth and their failing links.

The protocol's figures below are from the engine-only model, with random updates. A contribution is *on time* if it counts in the entry after the one that it was
trained from, on the branch that wins. That is stricter than the benchmark's `counted`, which includes late sums at a quarter of their value.

## The cause

| the stream, 16 rounds | on time, seed 1 | seed 2 |
| --- | --- | --- |
| as it was | 0.42 | 0.37 |
| the most central holders are the sequencers | 0.36 | 0.56 |
| no link ever fails | 0.71 | 0.60 |
| three times the budget, with the same limit on entries | 0.72 | 0.75 |
| what the links allow from a central sequencer, without delays or a budget | 0.92 | 0.93 |

So the budget costs at least as much as the outages, although only two or three nodes of 100 have used it up in a round. They are the relays that all four logs cross.
A relay that has sent its entries late has no room for the next ones until the same phase of the next round. Its children then poll and fetch backlog, which takes more bytes.
Of such a relay's 30 kB, entries were 6.8, sums 6.1, projections 3.2, announcements 2.7, backlog 2.2, and requests and grants 3.4.

`district` has the same fault: 0.65 were on time. With real training on seed 1, its lidar log took no step in 9 of the rounds 10 to 20.

## What each change gains

Means of seeds 1 and 2, which tuned, over 14 rounds. Read differences below 0.05 as none. *Lag* is the mean squared lag of the served entry, in rounds, each limited to 4.

| change | stream: on time | factor bytes | lag | `district`: on time | factor bytes | lag |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.36 | 899 | 1.19 | 0.65 | 1,039 | 0.17 |
| A: a busy relay sends a quarter of its projections | 0.44 | 959 | 0.66 | 0.78 | 1,128 | 0.09 |
| B: finer sums leave a quarter of the budget free | 0.36 | 978 | 0.83 | 0.69 | 1,131 | 0.12 |
| A and B | 0.48 | 959 | 0.93 | 0.77 | 1,156 | 0.11 |
| A, B and C: a busy relay delays its announcements | 0.51 | 973 | 0.59 | 0.80 | 1,113 | 0.09 |
| A, B and D: a late entry's sums leave in its round, and a holder that is behind waits for the next entry | 0.52 | 967 | 0.44 | 0.78 | 1,178 | 0.09 |
| D, and offers over a failed link without a backoff | 0.38 | 877 | 1.18 | 0.69 | 1,007 | 0.12 |
| each log's first copy leaves before any second one; pushes over shorter paths | 0.39 | 862 | 1.00 | 0.61 | 847 | 0.38 |
| factors of at most 827 bytes | 0.52 | 797 | 0.66 | 0.83 | 799 | 0.07 |

We kept A to D. D's wait applies only to a holder at the head, so that no catch-up delays a job. A does not apply where most holders are the relay's neighbours,
since a star's entries grow until its hub is always busy. Small factors were not kept, because [they cost 1.1 points](rounds-to-target.md) by themselves.

On the stream's seed 702, one relay's backlog took all factors to about 200 bytes in round 6, from where they regained 8% an entry. `district` did the same in round 24 of seed 1.
In its first 24 steps, a log now regains 40% of the distance to 830 bytes. That was not measured by itself. Together with a weaker limit for a relay at which few holders wait,
it took that seed's mean factor from 552 bytes to 787. The weaker limit was not kept, since a district's catch-up relies on the present one.

## On fresh seeds

A to D on seeds 701 to 703, over 16 rounds, before A's exception and the faster regrowth:

| | before | after |
| --- | --- | --- |
| the stream, on time | 0.72, 0.58, 0.69 | 0.73, 0.67, 0.77 |
| its lag | 0.33, 0.55, 0.34 | 0.50, 0.54, 0.17 |
| `district`, on time | 0.57, 0.67, 0.71 | 0.71, 0.74, 0.82 |
| its lag | 0.26, 0.08, 0.06 | 0.07, 0.16, 0.02 |

`city-1000` counts 0.84 in rounds 5 to 8, from 0.82, on seed 701.

With real training, in points on 300 test rows a node. Seed 701 is of that same code, and the others have all changes.

| fleet | seeds | round | before | after |
| --- | --- | --- | --- | --- |
| the stream | 701, 711, 712, 713 | 15 | 69.6, 72.6, 71.8, 71.2 | 70.7, 72.7, 72.2, 70.2 |
| the stream | 701 | 25 | 77.0 | 76.6 |
| `district` | 701, 711 | 15 | 81.5, 84.3 | 82.1, 84.3 |
| `district` | 701 | 24 | 83.2 | 83.4 |

**Wrong guess:** that these punctual sums would raise the score. The mean gain at round 15 is 0.2 points, which is within one run's noise. The changes stay for
the sums that count in time, and for the lower lag on most seeds.

## Open

- Nothing here changes a fleet of 12,000, whose holders are beyond the horizon. No design in which a late sum keeps its value was built.
- On seed 701 the stream's contributions were mostly on time already, and it still scored 77 at round 25. In lockstep, seed 1 scores 81.8 with 1,400 bytes and 8% lost, and 79.0 with
  825 bytes, 30% lost and 40% late. So late and small sums explain about 3 of the 5 points. Empty entries during an outage, and the nodes' mixtures, are candidates for the rest.
- Factors still fall to 200 bytes for several rounds when a tenth of the holders wait at one relay.
