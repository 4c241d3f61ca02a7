# The fleet's summary from one node

## Problem

`status --fleet` polls each node over HTTP, which an operator behind the mesh cannot do. The target is a status at any of 12,000 nodes that is at
most 10 rounds old, for 1% of the budget. `city-12000` has a mean degree of 6 and 342 bridges, is 60 hops deep, and each direction of a link is down 2 to 25% of the time.

## Options not built

- **Sketches** such as HyperLogLog need no tree, but a fleet of 100 must count 100.
- **A standing tree with cached sums** turns loss into staleness. It costs bytes and CPU on every node forever, needs a root, and counts a subtree twice after
  each change of parent. It remains the candidate if coverage matters more than idle cost.

We built an echo wave on demand. The asked node is the root, and a second asker pulls that root's total. A part is handed over only after an offer and its
acceptance, and then to that neighbour alone, so nothing counts twice.

## Measurements

`benchmarks/control_plane.py`: the product's state machine on the testbed's links, without training, restarts or encryption.

| version | nodes | counted when first shown |
| --- | --- | --- |
| Parts only to shallower neighbours; a deadline of 4 rounds, earlier with depth | 12,000 | 916, 3,027, 1,355 |
| Heights that rise without limit; a timeout is flagged; the root then waits 4.5 rounds | 12,000 | 6,405, 7,811 |
| The same | 1,000 | 654 to 994 in 6 waves |

Means of 12 waves on 1,000 nodes, seeds 1 to 4, with the deadline of 4.5 rounds:

| `max_rise` | child timeout of 1 round | of 0.5 rounds |
| --- | --- | --- |
| 0 | 773 | 844 |
| 2 | 792 | **914** |
| 4 | 762 | 833 |
| 8 | 767 | |

Then the previous wave stayed alive beside the next, and the root waited for 98% of its previous count or 8 rounds. That gave a mean of 976 in 20 waves on those seeds, and at least 909.
[Performance](../docs/performance.md#operations) has the final figures on other seeds.

## Wrong guesses

- That timeouts detect the end of a wave. Some link of a 60-hop trunk is nearly always down for longer, so the root reported a tenth of the fleet as complete.
- That link reversal always helps. Behind a failed bridge, a part wandered through the whole region, and was elsewhere when the bridge returned.

## Open

- The target is missed: the age reaches 13 rounds, and 3 of 13 waves at 12,000 nodes first lacked over a tenth of them. A part that carries a whole area waits at one failed link.
  A short count also lowers the bar for the next wave. A standing tree, which the log's redesign needs anyway, would keep that area's last sum.
- About 1% of the nodes, mostly buses, have no link in both directions when the wave passes.
- A first request has no earlier count, so on lossy links it waits the full 8 rounds.
- The simulator's scenarios cannot ask for a summary yet, so it is unmeasured beside training.

## On 100 real processes

An independent model found three faults that the simulation could not show. A node that had just reloaded surveyed a fleet of one, and cached that. Every canary
counted as `behind`. And those filled the list of the worst nodes, which then named no sick one. All three are fixed.

## Where the late parts wait

At 12,000 nodes, 98% have joined a wave after one round, but only 57, 82 and 59% have reached the root after four (seeds 1 to 3). One to three large parts hold most of the rest, each at a node that
has risen as far as it may. With a `max_rise` of 12 and halved timeouts, seeds 1 and 3 had 61 and 82%, for 5 to 9% more bytes. That was not kept. A wave costs a node 1,700 bytes, of which the
summaries are 300. Untried: give a large part an id, so that copies can take several routes and the root counts it once.
