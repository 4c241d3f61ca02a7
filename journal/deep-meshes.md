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
