# Local faults, blackouts and joining nodes in a large fleet

## Problem

A study of release 0.4.0 at 250 to 3,000 nodes found four defects of the log protocol, and a node that joined a fleet of 5M parameters
answered 503 for 22 minutes. All figures below are simulated, and are single runs of seed 1 unless they say otherwise. The cities are
`city-1000` with the production protocol, random updates and 0.1M parameters. None of these changes was measured at 5M.

## One relay shrank all entries

A district of 1,000 nodes is cut off from round 10 to 24. The cells are mean factor bytes, and the share of the contributions that count.

| rule | rounds 4 to 10 | in the partition | in the heal | rounds until 99%; all agree |
| --- | --- | --- | --- | --- |
| Any relay's overload limits all entries after 2 rounds. | 532, 0.64 | 285, 0.54 | 328, 0.59 | 7; 8 |
| The limit comes later, and lag lowers it less, the fewer holders wait at that relay. | 933, 0.59 | 879, 0.48 | 293, 0.56 | 8; 9 |
| **And a parent's count of lagging holders is not reported back to it.** | 933, 0.59 | 878, 0.49 | 297, 0.62 | 7; 9 |

Larger entries count slightly less often. The heal still shrinks them, since that district has far more than a tenth of the holders.

The first attempt only scaled the discount for lag, in full from 2% of the holders. Entries still fell to 126 bytes by round 8, because four waiting
holders reached that share. We did not drop the limit for small groups: a hub's leaves would then lag for ever.

The third row fixes a loop. A holder that fetched its backlog from a child got its own count back, which grew to 5,247 in a log of 600 holders. It now peaks at 238.

## Requests and stalls

A span now lists the lengths of its requested and skipped runs. A node that lacks one of 480 chunks asks for 1, not 449. If the runs do not fit a
datagram, the request omits missing chunks, and never names present ones.

A stalled replay is given up after as many heads as snapshots of all encoders take at the whole budget: 16 at 5M, and still 4 at 0.1M. The cost is that
a holder waits as much longer if nobody has the old entries. Only unit tests cover this. The study's patch of 32 heads took a tail from 49 rounds to 23.
Announcing the oldest available entry would avoid both costs, and was not built.

[A hub's waste](bugs/hub-heal-exceeds-bound.md#the-bound-of-a-hub) had two further causes.

## Blackouts

After a blackout no holder is verified, and some link within 12 hops is always down, so every node waited for its timeout. A node with an intact disk
that reached nobody already served after 1.5 rounds. Now so does one whose neighbours have all reported, and know of no verified holder and no later entries.

| 250 nodes, 15 rounds without power | last round with a 503 | node-rounds of 503 |
| --- | --- | --- |
| before | 9 | 1,741 |
| now | 4; 246 of 249 answer after 3 | 499 |

The late nodes knew of the blackout in time, but waited for that round's entry before they trained. A bus also lost the knowledge whenever a new link
had no report yet. A node now trains at the round's start, and needs all reports only once. These are rounds from each node's start to its first answer, after 6 rounds without power:

| 249 nodes | seed | mean | nodes above 3 rounds |
| --- | --- | --- | --- |
| before | 1 | 2.17 | 3.17, 4.19 |
| training at the round's start | 1 | 2.04 | 4.04 |
| **and all reports once** | 1 | 2.03 | none |
| | 2 | 2.04 | 3.02, 3.70 |
| | 3 | 2.04 | 3.02, 3.74 |

So 99% meet the target of 3 rounds, and not all. The slowest were a bus that was still searching for links, and a node that lacked 3 entries.

## Joining nodes

| evidence that an identity has never served | outcome |
| --- | --- |
| It has neither a checkpoint nor an external record. | A machine that is set up again from its enrolled files looks the same. |
| A marker from `enroll`, which the first start removes | Not built: those files bring it back. |
| **The first, and every live neighbour confirms that it has not seen the node before** | 5 bytes in the neighbours' hellos during the catch-up. A bus that is set up again among new neighbours still passes. |

The node serves from the timeout on, and only if the snapshots take longer than that at the whole budget. Without that condition, a bus with
256 candidates answered from entry 7 of 30 of a small log. A leaf with 400 labels joins a log of 80 entries and 101,000 parameters, on seeds 101 to 103:

| budget | first answer | caught up, the first answer before | accuracy at first | once caught up |
| --- | --- | --- | --- | --- |
| 4,000 bytes | round 7 | round 30 | 76, 77, 76 | 87, 83, 85 |
| 6,400 bytes | round 7 | round 19 | 43, 44, 41 | 80, 82, 80 |

Its model is its own heads on as much of the log as it has. In the second row that is nothing until round 14. Training `local` encoders meanwhile scored 38 to 44, and was not kept.

## Open

- [Copies still disagree](bugs/copies-disagree-at-bound.md) in `district` at round 24.
- Entries regrow by 7% a round after a heal has shrunk them.
- Not measured: real processes, 5M parameters, more than 1,000 nodes, and the accuracy that the larger entries gain.
