# Twelve thousand nodes: one branch, full entries, and a horizon

**Problem.** On real processes 12,000 nodes took 60 rounds to the target, twice as long as 1,000. We had blamed the
20 rounds spent settling on one branch. A simulation of `city-12000` with `benchmarks/log_protocol.py` (random updates,
24,000 parameters, seed 0) showed three causes.

| round | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| share of holders that follow the leading sequencer | 0.78 | 0.62 | 0.55 | 0.99 | 0.86 | 0.99 | 1.00 | 0.98 |
| share of contributions counted | 0.01 | 0.03 | 0.08 | 0.05 | 0.01 | 0.17 | 0.05 | 0.02 |
| factor bytes | 980 | 983 | 980 | 772 | 528 | 479 | 424 | 369 |

1. **New logs competed.** Heads were ordered by cumulative weight, and near its own sequencer each log is a round ahead
   of the others. So each held its region while the borders moved back and forth.
2. **Entries shrank to a third.** One overloaded relay among 12,000 was enough, and there always was one.
3. **The trunk carried sums that could not arrive in time.** Over 90% expired after using the relays' bytes.

## Changes

- Among logs of at most 6 entries the oldest wins. That order does not change from round to round, so the winner's
  first flood passes through every region.
- Entries shrink only when more than 2% of the holders are behind overloaded relays.
- Once 100 holders contribute, holders that get the entry after 0.36 round send no sum, and late sums are dropped. The
  deadlines are laid out for that horizon, where they had been stretched over the whole mesh and given the upward pass
  less time than the flood.
- A new node's first update, trained before any entry exists, is contributed to the log's first entry. It was discarded
  before, which cost one round at every size.
- The share of holders below a candidate sequencer is taken against the number of holders. It had been taken against
  the contributors, so in a deep mesh every distant node looked central.

The first three were measured together, on a model of a fifth the size with the same depth in time (2,400 nodes, 70 ms
links, 25 contributors in place of 100), seed 0, rounds 2 to 20.

| | before | after |
| --- | --- | --- |
| first round with 98% on one branch | 19 | 2 |
| branch switches after round 3 | 10,600 | 63 |
| holders in sync | 0.52 to 0.92 | 0.98 to 1.00 from round 3 |
| factor bytes | 750 to 990 | 960 to 990 |
| share counted | 0.01 to 0.13 | 0.03 to 0.12 |
| mean bytes per node and round | 17,400 | 12,500 |

On `city-1000` the share counted in rounds 1 to 6 went from 0, 0.13, 0.26, 0, 0.32, 0.09 to 0.44, 0.74, 0.66, 0.51, 0.65,
0.68. Later it is 0.63 against 0.88, since late contributions no longer count.

## Whose data counts

Within the horizon are 600 to 1,500 of the 12,000 nodes. In the lockstep model on `city-12000`'s data (seed 0, no sheaf,
200 scored nodes from all groups), the entries needed for 90% of the gap were:

| contributors | entries |
| --- | --- |
| all 12,000, on time (the roofline) | 21 |
| a fixed 1,400 in the centre | 27 |
| a fixed 700 in the centre | 52 |
| a fixed 700 in an outer area | over 50 |
| 700 that move to a random place every 10 entries, which loses one entry each time | 29 |

Adding late sums by reprojection gained nothing once 100 were on time. So the sequencer role now moves every 8 entries.
Its successor is less than 0.7 round away, which costs one entry and not two.

## Wrong guesses

- **Nodes beyond the horizon need no mirrored deadline.** With a fixed delay each parent finished before its children,
  so surveys climbed one hop per round and the sequencer never moved.
- **A holder with 30% of the others below it is more central.** Six bridges split the flood, so with the tree's rule of
  one half, four sequencers made one handover in 24 rounds; with 30% they made five. But at 3,200 nodes the role then
  moved every three or four entries, and each move loses an entry. The rule is one half again, and rotation covers the rest.

Pushing entries to last round's children without a request would nearly halve the flood's time per hop. The upward
pass would keep its three trips, so the horizon would grow by only a quarter; it was estimated and not built.

A side of 1,500 nodes fills its horizon as well as a side of 10,500, so counted weight no longer tells which side of a
partition is richer. Branches are therefore ordered by weight times holders over contributors.

## The first real run with these changes

12,000 processes on 50 machines, seed 0, at 02fc00e, with a real 15-round partition and a power loss.

| round | 10 | 20 | 30 | 35 | 40 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| score | 75.1 | 81.5 | 83.9 | 84.7 | 85.0 | 85.0 | 85.8 |
| target | 84.4 | 84.6 | 84.8 | 84.9 | 84.9 | 85.1 | 85.2 |

The earlier design had 65.2, 76.7 and 80.1 at rounds 10, 20 and 30 (seed 101). But the score stalled from round 35 to 50,
and the record showed why: all four sequencers sat in `west` for fifteen rounds. The rotation's draw had 20 values, so
hundreds of holders tied, and the tie went to the greatest id. The draw is now a Gumbel variate in fine units, weighted
by labels.

The heal was under way after 5 rounds and nearly complete after 15, but disagreement was first under 0.05 after 25,
and was 0.048 at the bound. Distant holders are one or two entries behind by design, so the steady level of 0.03 to 0.05
left no margin. The served average's slowest rate went from 0.12 to 0.07. On `heal-single-bridge` (seeds 0 and 1) the
late median disagreement fell from 0.017 and 0.026 to 0.014 and 0.018, on `heal-line` from 0.039 and 0.057 to 0.034 and
0.046, and no final score moved by more than 0.3. Serving the entry of two rounds ago would make the copies identical,
but the checkpoint would have to restore weights from before a snapshot; it was not built.

## The second run

Seed 101 at 38a8c08, with the same faults: 64.0, 76.3, 83.2 and 85.1 at rounds 5, 10, 20 and 30, so the target came at
round 30 against 60 before. Disagreement was 0.02 to 0.03 from round 40, and 0.022 at the bound. A thousand real processes
need 25 rounds, and the same nodes simulated need 15; we did not find out why the real ones are slower. Their emulator
delivers a tenth of the datagrams late, which may push holders past the horizon.

The heal again took 25 rounds. On three of the cut-off machines, 2 to 47 of 240 nodes were in sync after 10 rounds, 72 to
176 after 15 and 210 to 237 after 20, and the majority stayed in sync. A simulated area of the same size healed in 12. One
difference is that the real winner's sequencers keep moving, which changes the routes of the catch-up; holding them still
while holders lag is the next thing to try.

## Why the third run took 55 rounds

Its records show an overloaded testbed first. All 169 `availability` violations were failed requests in round 1, on 23 of the 48
machines, whose last first model was committed after 0.55 to 2.4 rounds. Alone, a first job took 0.15 s on average and 0.9 s on a
rooftop. We had blamed the placement, but each of 24 machines had 1 to 15 rooftops. The simulated city has 99% of its holders on one
log by round 3, where the real one had 16 sequencers at round 6. Of its 1,393 elections, about 900 are those of round 0 in simulation too.
A node's job had doubled in CPU since the second run, and a contribution that waits 0.3 round for a core loses a third of the horizon.

## Reach matters more than count

Lockstep on `city-12000`, seed 1, 940 bytes, with privacy and without the sheaf. Of the eligible nodes 60% contribute in each round. Points
on 96 nodes after round n's training, so a simulated fleet is one or two rounds later. The target is near 84.3. One seed each.

| eligible nodes | contributions per round | 8 | 12 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- | --- |
| nearest 10%, median root | 760 | 78.8 | 81.0 | 81.9 | 82.6 | 83.2 |
| the same, moving 30 to 45 hops every 8 entries at no cost | 840 | 78.8 | 81.0 | 82.2 | 83.9 | 84.5 |
| nearest 10%, most central root | 780 | 79.6 | 81.9 | 83.0 | 84.0 | 84.0 |
| a random 10% | 900 | 80.8 | 82.5 | 83.9 | 84.3 | 84.6 |
| nearest 35%, most central root | 2,900 | 81.5 | 83.0 | 84.3 | 84.8 | 85.4 |
| within 22 hops; a distant successor every 8 entries (before) | 880 | 80.3 | 81.9 | 82.4 | 83.8 | 84.4 |
| **within 22 hops; the successor carries the most labels x hops** | 1,490 | 80.2 | 82.8 | 84.1 | 84.9 | |
| the same every 5 entries | 1,560 | 80.2 | 82.9 | 84.0 | 85.1 | |

In the last three rows only the successor's subtree counts in a handover's entry. So a slower round for the whole city cannot pay: three
times the contributors save one or two steps of 17.

The mean distance to all nodes is 39 hops from a rooftop, and 30 from the best of 80 nodes. On 30 simulated flood trees, the holder with the greatest
depth x subtree has 31.6; the tree's median, which we used before, has 36.5; and the holder closest to the other three sequencers has 34.1.
The protocol chooses less well (34, 34, 36 and 47 hops in one full-size run), because distant surveys take several rounds to arrive.
A second run chose 36, 37, 37 and 50, and that last log then had 5 to 77 contributors. So the score also has the contributions that pass through the
holder in this round. On a quarter-size city of the same depth in time (random updates, seeds 1 and 2, four sensors):

| score, times links | contributors to the handover's entry | to each of the next three |
| --- | --- | --- |
| depth x labels | 12 | 166 |
| depth^2 x contributions | 23 | 172 |
| **depth^2 x contributions x labels** | 26 | 157 |

The last column is within the noise, and the full size was not run with the kept score in simulation. Contributions alone stayed on one side of a line.
Keeping the standing requests across a handover took its flood from 0.60 round to 0.42. Pushes from a log's second entry on took rounds 1 and 2 from
3 to 6% of the holders to 9 to 11%. Restarting the path delay at the successor added about 10 contributors to its first entry, and was not kept.

With the later local optimizer, rotation gains 0.2 and 0.6 at round 20 in lockstep (19 hops, seeds 1 and 2). Step sizes of 0.44 and 0.78 in place
of 0.58, and 16 steps at the full rate in place of 8, gained nothing. A return factor of 1.5 and two other detour rules counted no more.

## Handovers in shallow meshes are gone

The role used to move to a better-linked or more central holder in any mesh. Share of contributions on time, with random updates:

| | seeds | with handovers | without |
| --- | --- | --- | --- |
| `district`, 20 rounds | 1 to 8 | 0.82 | 0.82 |
| `city-1000`, 14 rounds | 1 to 4 | 0.73 | 0.74 |
| `sequencer-kills`, 60 rounds | 1 to 4 | 0.75 | 0.76 |
| `valley`, 110 rounds | 1 to 5 | 0.59 | 0.59 |

Both columns have the new election, in which the odds of going first grow with (labels x links)^2. Before it, `valley`'s logs could start at
its label-poor end. **Wrong guess:** a first version delayed even the richest holder by 0.15 round, which halved the first step's contributors in the deep mesh.

## Start-up loses no round

In `district` one log has all holders before round 1, and its first step is appended at time 1.0. A deep mesh's far holders get each entry up to a round later.
The first collection is on a random basis, so we let the first entry carry its sequencer's own factor. Lockstep, `district`, seeds 1 to 5:

| first entry | round 2 | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- |
| empty (kept) | 66.8 | 73.6 | 77.2 | 78.9 | 80.0 |
| gives only the basis | 68.8 | 74.5 | 77.7 | 79.2 | 80.0 |
| is also a step | 69.6 | 75.1 | 77.8 | 79.3 | 80.0 |

The gain is gone before the target, so it was not built.

## Real processes against the simulator

`district` on 8 idle cores at `--speed 2`, and simulated:

| round | 6 | 10 | 14 | 18 |
| --- | --- | --- | --- | --- |
| seed 1, real / simulated | 72.9 / 73.5 | 78.2 / 78.8 | 81.1 / 81.0 | 82.3 / 82.3 |
| seed 2 | 75.0 / 74.8 | 79.9 / 80.0 | 82.0 / 82.2 | 83.4 / 83.4 |

The median job ended at phase 0.30 against 0.14, still before the deadlines. The earlier difference of 2 to 5 rounds was measured at `--speed 4`
with two fleets on one machine; a shortage of cores is the likely cause, which we did not reproduce separately.

## The fourth run

`city-12000.toml` for 50 rounds at 4b0eef4, seed 201, on 48 machines of 8 cores with `--external-partitions --speed 0.7`. One run.
That speed gives each node 1.4 times the CPU of the earlier runs, so the gain from 55 rounds is that of the speed, of cheaper jobs, of a
better local optimizer and of the protocol together. They were not separated on real processes.

| round | 5 | 10 | 15 | 20 | 25 | 35 | 45 | 50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gap closed, % | 56 | 78 | 88 | 92 | 94 | 97 | 98 | 98 |
| disagreement | 0.68 | 0.26 | 0.09 | 0.07 | 0.03 | 0.29 | 0.18 | 0.060 |

The target came at round 18, between `local` at 60.2 and `central` at 86.6. There was no violation, the p99 was 31 ms, and a node took
0.098 core-seconds per round. Of the 1,614 elections, about 1,200 are round 0's in simulation.

**The heal was not seen to its end.** The real cut of `west` was planned for rounds 25 to 33, and lasted from 25.2 to 36.5. At round 50, 1,515 of the
1,554 nodes on its machines were in sync, and the disagreement was still above 0.05, so the report fails `max_disagreement`. The bound of 53 rounds was not judged.
