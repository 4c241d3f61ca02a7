# Admission by the window, pushes along the trunk, and finer sums

Figures are simulated at 0.1M parameters and 32,000 bytes per round unless stated. *On time* is the share of holders whose
contribution reaches the next entry, with random updates in place of training. One seed's noise is about 0.07.
`python -m benchmarks.log_protocol` gives a lower bound, `counted` less `late`; `--constant FLOOD.trunk_holder_count=9999` is the pull flood.
 A *heal* ends when every holder has once been within 4 entries of the head.

## A missed entry took four rounds

A real `district` run ended with a disagreement of 0.068 and no fault. The simulator shows 0.06 to 0.09 in rounds 22 to 30 on two of three
seeds. Holders were 3 or 4 entries behind with all links up, and reported that. They had missed one entry, and their parent gave backlog only
the 6% of its budget that it had not committed. Idle neighbours had the entry, but only a node that was itself downloading advertised.

The budget's window already holds the last round's traffic, which is all that the commitments predicted. So a node now admits a child if the
window keeps a reserve, backlog takes what is left, and a source that sends nothing for a quarter round is replaced.

| seeds 1 to 8, mean heal in rounds | `valley` | one bridge, 25-round cut |
| --- | --- | --- |
| commitments and advertisements | 29 | 17 |
| the window alone, in place of commitments | 22 | |
| and sources in turn, and one poll per round after an answer | 22 | 14 |
| and no advertisements (kept) | 21 | 14 |
| ... but holders do not wait for a requested snapshot (4 seeds) | 30 | |

Sources in turn raise the share of holders within 4 entries before the cut from 0.68 to 0.72. The wait for a push before a pull made no
difference and is gone. Removing the pacing of copies, the credit or the longer timeout behind relays gave heals of 27 to 30 against 25, so they stay.

## The slow valley

Seed 202 took 85 rounds to the target. The oldest new log won, and its sequencer was at the far end. One late entry then raised the town's
timeout to 11 rounds, and the town, with 80% of the labels, took no step in rounds 4 to 20. A log now starts at a holder with many labels
([deep meshes](deep-meshes.md)). During its heal, besides outages, the first hub behind the bridge spent up to 13 kB per round on control traffic.

## Where the bytes go

`district`, bytes per node and round, mean node and busiest 5%. The first pair is release 0.3.0 on seed 1, with factors of 1,280 bytes.
The second is this design on seeds 1, 3 and 5, with 1,440, before sums were graded.

| | mean | busiest | mean | busiest |
| --- | --- | --- | --- | --- |
| entries and backlog | 3,490 | 10,280 | 4,540 | 12,650 |
| sums | 4,110 | 5,380 | 4,320 | 5,280 |
| datagram headers | 3,760 | 6,260 | 3,850 | 5,970 |
| announcements and entry headers | 1,060 | 1,810 | 1,050 | 1,650 |
| requests, offers and readiness reports | 830 | 1,240 | 820 | 1,200 |
| projections | 1,910 | 60 | 1,750 | 20 |
| total | 15,160 | 25,030 | 16,330 | 26,750 |

The prototype's busiest nodes have about 2,000 bytes less control traffic, and its sequencers never change. The larger difference is timing.
The window releases a hub's bytes at the phase at which it spent them in the last round, so a hub that was late once stays late.
A tree that changes in every round asks for bytes at other phases. Such a hub withheld its announcements for 0.2 round, and every hop added that.

## Pushes along the trunk

A node whose sum has three holders requests the next entry together with its offer. The trunk then repeats the last round's tree and
timing, needs no announcements, and only the leaves adapt to the budgets.

| `district`, factors of 1,650 bytes, six seeds; each row adds to the one above | on time |
| --- | --- |
| admission by the window | 0.37 |
| a node waits for sums in flight, retries silent neighbours, and tries detours by path delay (not kept) | 0.50 |
| announcements wait 0.03 round for the budget, not 0.2 | 0.44 |
| entries may fill the window to 98%, not 94% | 0.48 |
| no fine sums | 0.57 |
| **pushes to subtrees of 8% of the holders, or of 3 holders** | 0.74 |
| only further sums of many contributors take the reserve | 0.75 |

A request for one entry in place of eight gained 0.02, since a link that could not return the sum is not used again.
On `city-1000` the same pushes gave 0.50 against 0.26 at 1,650 bytes. At 1,100 bytes they lose, 0.65 against 0.74: the flood takes
0.15 round instead of 0.26, but the tree is deeper and only one direction of a link is verified.

## Precision is worth more than size

Real training, `district`, seeds 1 to 8, mean points on 400 test rows per node. One row's noise is about 0.15. Near the target, 1 point is 3 rounds.
The trunk carried larger entries, and that gained almost nothing. A budget of 100,000 bytes showed why.

| | round 4 | 6 | 8 |
| --- | --- | --- | --- |
| the pull flood, from 940 bytes | 71.8 | 76.9 | 79.8 |
| trunk pushes, about 1,530 bytes, fine sums only at idle nodes | 72.5 | 77.3 | 80.0 |
| ... without projections | 72.2 | 76.8 | 79.1 |
| budget of 100,000, 1,650 bytes | 73.9 | 78.9 | 81.4 |
| ... without fine sums | 72.8 | 77.9 | 80.7 |
| ... without projections | 73.5 | 78.0 | 80.0 |
| ... 2,500 bytes | 74.8 | 79.6 | 81.9 |
| 1,000 bytes, sums graded by their contributors | 72.2 | 77.1 | 79.9 |
| 1,250 bytes, every large sum fine | 72.5 | 77.4 | 80.2 |
| **1,250 bytes, sums graded** | 72.7 | 77.7 | 80.3 |

Two bits per value add 11% of a sum's power as noise at each hop, and the busy nodes, which had no bytes for fine sums, carry the largest.
A sum now gets a quarter more bytes for each doubling of its contributors. Larger entries also took the projections' bytes.

With the next local optimizer, which gains about a point by itself:

| | round 4 | 8 | 12 |
| --- | --- | --- | --- |
| the pull flood | 72.9 | 80.8 | 83.4 |
| trunk pushes and graded sums, from 1,240 bytes | 74.2 | 81.3 | 83.8 |
| ... at most 1,295 bytes | 74.3 | 81.2 | 83.5 |
| ... ... and projections fill the window to 75%, not 55% | 74.4 | 81.4 | 83.9 |
| ... projections to 75% | 74.2 | 81.5 | 83.8 |
| **... ... and twice the decrease for late sums** | 74.2 | 81.6 | 83.8 |
| `city-1000`, seeds 1 and 2, at rounds 4, 8 and 10: the pull flood | 72.2 | 79.6 | 81.1 |
| the row in bold | 73.3 | 80.6 | 81.8 |

That is about one round on `district` and one and a half on `city-1000`. There only 41 to 46% of the holders count, against 51% with the pull flood, and
fixed sizes of 950, 1,300 and 1,650 bytes scored the same. The bottleneck is the return of large sums through a tree up to 25 hops deep.

The size now grows additively, so it recovers from a catch-up in 13 entries, not 20. It follows late sums, where it followed late entries.

## 5M parameters

`scenarios/large-model-district.toml` has 100 nodes and 160,000 bytes per round. With admission by the window alone, seed 1 reached the target
at round 17. At 40ab5d7, which also has the next local optimizer, seed 201 reached it at round 10. The limit is time: training takes 0.21 round, and 10 kB take 0.04 round on the slowest uplinks.

| seeds 1 and 2, with a smaller model of the same timing | on time | factor bytes |
| --- | --- | --- |
| the pull flood | 0.78 | 6,320 |
| trunk pushes and graded sums | 0.60 | 7,760 |
| **and a sum grows only while it leaves within 0.012 round, and an untrained holder counts as late** | 0.77 | 6,910 |

## Failing links

Real training. Release 0.3.0 against 40ab5d7, whose learning and elections have changed too.

| | 0.3.0 | 40ab5d7 |
| --- | --- | --- |
| `benchmarks/failing_links.py`, seeds 101 to 130: meshes that pass | 28 | 30 |
| the lowest gap that a group closes | 59% | 87% |
| the longest heal, of its bound | 37 of 61 | 57 of 61 |
| `valley`, seeds 1 to 7 and 202: heals (at 106a7cf) | 24 17 24 34 29 34 39 34 | 24 16 24 34 34 39 29 24 |

Seeds 201 to 230 all pass at cb3a86a, where the lowest gap is 83% and heals take 7 to 30 rounds. At 4b0eef4, 29 of them pass, with a lowest gap of 77%.
Seed 214 has two `regression` violations: during a partition, four nodes score 2.1 points below their earlier mean until the heal. That was not traced.
No heal passed its bound. After 20 rounds the copies are probed only every fifth round. On seed 116 of release 0.3.0, an area spent its privacy
budget on a losing branch. On seed 118, two nodes lost 3 points before any fault, with all copies in agreement.

The heal of 57 rounds is seed 106, where one node joins two bridges that work about half of the time. Holders that stall there ask for a new
snapshot every 12 to 20 entries, so the hub carries several in part. That is the next thing to fix behind failing links.

A hub with six leaves that hold every sensor carries about 950 bytes. The size swings between 330 and 1,300 there, and a leaf is up to 5 entries
behind after each overshoot. `test_entry_size_follows_what_the_mesh_carries` reads one round of that cycle, so its result depends on the phase.

## What failed

| on time; the first row of each block is its reference | `district` | `city-1000` |
| --- | --- | --- |
| 1,650 bytes | 0.74 | |
| a reserve of 0 or 20% of the budget, not 10% | 0.58, 0.62 | |
| announcing to all neighbours at once | 0.65 | |
| large subtrees hold their sums until the deadline | 0.68 | |
| deadlines spread over the whole round | 0.64 to 0.71 | |
| a node without an upstream accepts a sum while it has any untried neighbour | 0.66 | |
| 1,400 and 1,200 bytes | 0.80 | 0.55 to 0.61 |
| deadlines 0.3 round earlier | 0.73 | |
| deadlines 0.15 round later | 0.75 | 0.54 against 0.55 |
| the trunk pulls, with priority, in place of pushes | 0.80 | 0.64 against 0.61 |
| hellos say which children still owe a sum, and parents stop waiting for the others | 0.78 | 0.57 against 0.55 |

We expected the last row to give the prototype's gain, whose parents wait only for granted children. The sums that are lost are
large ones whose link near the sequencer has failed, with no neighbour outside their own subtree.

## Not built

- **Shorter datagram headers.** Implicit boot ids would save 12 of 76 bytes, or 3% of a hub's budget, and captured datagrams could no longer be opened alone.
- **Hellos inside other datagrams** would save about as much. By the tables above, 6% more bytes are worth under 0.1 point.
- **Snapshots as differences, and the accuracy cost of frequent snapshots.** Snapshots stay on request.
- **One quantiser grid for all sums.** Adding would then be exact, so noise would not compound. It is the next thing to measure.

## Damping the size under overload

The cycle above failed `test_hub_that_cannot_serve_every_leaf_makes_entries_shrink`, with a lag of 4 against 3. Overload is reported several
entries late, and meanwhile the size grew by 100 bytes a round, on a hub that carries about 500. The largest lag of a leaf in rounds 20 to 44, one run each:

| rule | 6 leaves | 8 leaves |
| --- | --- | --- |
| a fixed increase, and a decrease of up to 50% | 5 | 7 |
| a decrease of up to 65%; of up to 80% | 4; 4 | 5; 5 |
| no increase while a holder lags or a link is overloaded | 6 | 6 |
| below the initial size, an increase in proportion to the size | 3 | 4 |
| that, and no increase while a holder lags | 2 | 1 |
| **that increase, and a decrease of up to 65%** | 1 | 3 |

We did not take the fifth row, since behind failing links some holder nearly always lags. In the first 20 rounds every rule has lags of 5 to 8,
because the initial size is too large for such a hub. [The targets](targets-0.5.0.md) have the scenarios that were repeated. Those runs also damped the increase in a schedule's first steps, by at most 50 bytes.
