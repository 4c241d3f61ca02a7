# Carrying the fleet's average over the mesh

**Problem.** Every holder's update must reach a sequencer and the result every holder, within one round, through nodes
that lack the sensor, on links that are each down 5 to 25% of the time, in 32,000 bytes per node.

All figures are simulated with `benchmarks/log_protocol.py`: the production protocol at 0.1M parameters, with random
updates in place of training and projections that use the sheaf's whole share. *Counted* is the share of holders whose
contribution reaches an entry, per round; its roofline is 1. Seeds 0 and 1.

## The tree comes from the flood

We did not build a routing protocol. A table that is refreshed by one hello per round is wrong too often: at 10% outage
with 20 s means, a link fails in a given round with probability 5% per direction, so most 20-hop paths are broken at any
time. Instead each entry is flooded by announce, request and data, and its path is that round's tree (the echo
algorithm). Both directions of every tree link were used seconds ago, the tree has no cycle because it follows time, and
a parent knows its children. The price is control traffic: 4.3 kB per node and round on `district`, 8 kB at the busiest.

## What each change gained

| step | `district`, counted | `city-1000`, counted |
| --- | --- | --- |
| first version: fan-out 2, a third child served on its second request, entries up to 2,080 bytes | 0.11 to 0.23 | |
| serve by the budget that is really free, delay further children, label a sum with its entry's round | 0.51 to 0.96 | |
| cap factors at 1,000 bytes (at 1,360: 0.42 to 0.75; at 2,080: 0.38 to 0.83) | 0.61 to 0.85 | 0.08 to 0.33 |
| one late sum per round, reroute to any neighbour, hand the role to well-linked holders | 0.75 to 1.00 | 0.14 to 0.52 |
| up to three further sums, chosen by size; sums may use more of the window than entries | | 0.45 to 0.88 |
| depth-first rerouting with rejections, surveys counted once | | 0.52 to 1.14, mean 0.78 |
| drop small old parts at their source | 0.82 to 0.98 | 0.74 to 0.99, mean 0.90 |

Ranges are over rows of 2 to 10 rounds after start-up. Rows that list several changes were measured together only.

## Wrong guesses

- **Entries of 1,800 bytes would fit.** The arithmetic (12 messages, 21.6 kB) ignores that the window slides. A relay's
  burst comes at a slightly different phase each round, so last round's burst is often still in the window. The first
  version then queued every retry of a blocked chunk, and one sequencer asked for 11 times its budget. A larger cap did
  not even give larger entries: with a cap of 1,320 the size control settled at 800 to 1,070 bytes, with 5 to 7 elections
  per 10 rounds against 0 to 2. One datagram per entry is the operating point. In the lockstep model 1,400 bytes would
  reach the target in 37 rounds against 48, so the sliding window and the control traffic are the bottleneck now.
- **One sum per round is enough.** A single failed link near the root delayed a whole subtree by a round, and it met
  the same odds again in the next. Entry weights on one sensor went 145, 51, 54, 37, 8, 98, 63, 1.
- **Any neighbour will do for a reroute.** The neighbour's parent was usually the sender. A sum of 305 contributions
  went round a three-node circle until its turns ran out. A node without a route now rejects offers.
- **A sum is as old as its oldest part, and that is harmless.** One straggler made a sum of hundreds stale a round
  later. Choosing the cutoff by expected weight did not help, because old parts grow as they merge; fixed minimum shares
  by age did (expired share 0.18 to 0.12).
- **One sum per wall-clock round.** A node that was late once sent at the start of the next round, and so stayed one
  round late for good.
- **Move the sequencer to the first holder with 55% of the weight below it.** That is often luck, and it chose buses.
  The score is now smoothed and counts live links.

## Departures from the first design

- **No durable append before the announcement.** Entries are named by hash and a restarted sequencer starts a new term,
  so a lost entry cannot be contradicted. This saves a second transaction per round.
- **Branches are ordered by cumulative weight, term and hash**, not by the count at a common round. The order increases
  along each chain, so a node's choice cannot cycle, and a dead branch is overtaken without a special case. Its weak
  point is two exactly equal branches more than a round of flooding apart; random losses end such a tie.
- **Replicas are bit-identical**, not equal to rounding error. Otherwise snapshot rounding would put two CPUs on
  different grid points, and chunks from two neighbours would not fit together.

## Catch-up

| version | rounds until 98% of holders are in sync, `three-hosts` (90 nodes, 15-round partition) |
| --- | --- |
| rotate among neighbours that are in sync or upstream | 14; on real processes a snapshot sometimes never arrived |
| the same, with entries shrinking for any lagging holder | 15 to 16 |
| follow the flood's tree, keep partial snapshots, fetch the chunks that were asked for | 14, and 95% at round 10 against 77% |

The first version livelocked: each rotation let a relay's download expire, and the next relay started again from chunk
0. A second bug kept a failed live download in place of a catch-up for the same entry, which made holders ask for a
snapshot every ten rounds.

Across one bridge after 25 rounds (92 nodes), a heal takes 14 rounds without outages, two of them lost to a restart of
the bridge node, and 17 to 21 when the bridge is down a fifth of the time. The bridge then sends 15 kB of catch-up per
round, so the four snapshots (75 kB) need 5 rounds; it sent about 130 kB, because one sensor walked 15 entries before
it chose a snapshot and another fetched two. We then tried a better estimate of the fork point, which looks for the
winner's term in the holder's own chain. After a 40-round cut, over seeds 0 to 9, 97% of the holders were in sync after
17, 12, 18, 16, 21, 15, 14, 17, 17 and 22 rounds, and with the estimate after the same but for one 13. It was not kept.
The bridge is idle for the second half of a heal, so the next thing to try is to fetch from all neighbours that have a
chunk, not only from upstream.

On a 30-hop line with holders only at its ends, a heal takes 7 rounds without outages. With 2% outage per direction the
line is whole 30% of the time, and the request for a snapshot took 8 to 12 rounds to cross it. Forwarding the request at
once made that *worse* (never, in two seeds of three), which exposed the cause: a parent ignored the survey in a child's
second empty offer. With that fixed the request takes 2 to 7 rounds and the heal 8 to 24.

## Beyond one round of depth

On a strip of 12 areas (240 nodes, 70 ms per hop, so the flood needs about a round to cross it) only 0.34 to 0.46 of the
contributions are counted. A sum that meets the next entry on its way up waits for that node's next turn, and arrives
three rounds old or expires. We left it so: in the lockstep model a late contribution is worth about as little as a lost
one (`journal/outer-optimizer.md`), so bytes spent on it buy nothing. The consequence is that holders more than about
half a round of flooding from the sequencer follow the encoder but seldom shape it.

At 12,000 nodes the late sums that did arrive were a majority, and did harm. They are now dropped when the flood is slow
and 100 holders are on time. On the strip with real training (90 ms per hop, seed 0, thresholds lowered so that the rule
applies), the score at round 30 was 89.5 with the rule and 88.7 without.

## Slow machines

A thousand processes on a busy machine needed 25 rounds to agree at all, with every node at its budget. There were two
causes. Holders that boot well before the epoch all had their election time clamped to exactly 0, so all of them ran;
the simulator boots 1.5 rounds early and never showed it. And a timeout that is too short yields no round-trip sample, so
the estimate stayed low and retries filled the budget. An answer that arrives after its timeout now raises the
estimate. On 120 nodes with 400 ms links, mean traffic in rounds 3 to 8 fell from 23 to 26 kB to 14 to 16 kB, and factors
stayed at 980 bytes where they had shrunk to 500. The share counted did not improve: that mesh is a round deep.

Later work on heals and flapping is in [catch-up.md](catch-up.md), and on depth in [deep-meshes.md](deep-meshes.md).

## A sequencer on a bus

Fault seed 1244 failed at the probe of a heal that had long agreed. The sequencer was on a bus that changed its only link
just after appending an entry. When both ends open a link at once, every hello of the handshake is sent before its sender
counts the link as established, so none carried a beacon. The new neighbour heard of the entry at the mid-round hello, 0.04
rounds after a holder had elected itself. A node now answers the datagram that establishes a link, and the entry crossed 0.02
rounds after the move.

## An expired head that came back

In fault seed 9059 both holders were restored from old disks, so a relay kept a head whose ancestors no node had. It expired,
as intended. But a neighbour that had got it later still announced it, and a gap in an older term had meanwhile raised the
relay's timeout from 5 to 11 rounds, so the relay took it again. Two relays passed it back and forth for 8 rounds and hid the
holders from each other. A node now refuses the last head that expired on it; the holders agree at round 30 instead of 36.
