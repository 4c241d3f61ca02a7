# Agreement with holders that lag

The limit of this entry is [deleted](local-heals.md), since [scheduled activation](scheduled-activation.md) keeps lagging holders in agreement.

**Problem.** `heal-line` and `flapping-bridge` ended above the disagreement threshold of 0.05 in two seeds of three, and one
late entry failed an audit run on 7 nodes.

Figures are simulated with real training, at 0.1M parameters and 32,000 bytes per round unless stated. The encoders were probed
in every round, and scores use 600 validation samples per node. *Over* is the share of rounds above the threshold, from round 100
to the end. Any change to a datagram's length changes a run's course, so one seed's score varies by 0.5 or more between rows.

## The cause

We expected copies one or two entries apart, or short forks. From round 40 on, outside the partition and its recovery:

| | rounds over the threshold | of these, on one branch | entries apart |
| --- | --- | --- | --- |
| `heal-line`, seeds 0 to 5 | 23 to 58% | 80 of 84 | 2 to 12 |
| `flapping-bridge`, seeds 0 and 1 | 84 to 87% | 92 of 190 | up to 50 |

The flapping bridge has spells of 10 to 25 rounds without contact, so it is a series of partitions, and its forks follow from
the lag. The served outputs move almost in proportion to the number of entries, because momentum and the served average make
consecutive steps parallel. Camera encoder, distance over the outputs' spread after 1 and after 8 entries:

| fleet | mean entry weight | entry 25 | 42 | 60 | 90 | 140 |
| --- | --- | --- | --- | --- | --- | --- |
| `district` | 320 | 0.053, 0.32 | 0.027, 0.18 | 0.019, 0.13 | 0.015, 0.10 | 0.011, 0.07 |
| `flapping-bridge` | 183 | 0.060, 0.39 | 0.029, 0.18 | 0.021, 0.14 | 0.017, 0.11 | 0.012, 0.08 |
| 7 nodes | 45 | 0.076, 0.42 | 0.038, 0.22 | 0.030, 0.17 | 0.026, 0.16 | |
| `heal-line`, 2 holders | 26 | 0.142, 0.84 | 0.071, 0.33 | 0.090, 0.59 | 0.038, 0.23 | |

A group's disagreement is that distance times the share of the holders on the other side. A snapshot adds 0.04 to 0.07. So
serving the entry of two rounds ago, the earlier plan, would have removed two entries of ten; the steps must be shorter.

## Shorter steps

The first two variants limit the rate in every fleet from entry 32 on, to show the price. The others limit it by a measured lag.

| limit | `heal-line`, seeds 0 to 4: over | score | `flapping-bridge`, seeds 0 to 2: over | score |
| --- | --- | --- | --- | --- |
| none | 24, 43, 33, 67, 48% | 84.4 | 90, 76, 73% | 85.8, 83.6, 83.7 |
| always, down to 0.03 | 0, 5, 0, 33, 5% | 84.3 | 39, 33% | 85.5, 83.0 |
| always, down to 0.005 | 0, 0, 0, 0, 0% | 83.8 | 0, 0% | 85.3, 82.1 |
| by the delay with which entries are applied | 0, 0, 0, 38, 0% | 84.0 | 25, 67, 2% | 85.3, 84.2, 83.8 |
| by gaps between heads of one term | 5, 0, 0, 52, 0% | 84.1 | 24, 12, 27% | 85.2, 82.7, 83.7 |
| that, with entries at 40% of their size | | | 22, 0, 14% | 85.2, 82.7, 83.9 |
| **by both gaps and the chain's distance from the head, with short entries** | 0, 0, 0, 57, 0% | 84.1 | 20, 0, 0% | 85.6, 82.9, 83.4 |

Always limiting to 0.005 cost `district` 0.6 points at round 150, and the harbour of `heal-single-bridge` 1.9 at round 135, so
only fleets that lag pay. The mean lag beyond two entries is at most 0.01 in `district`, 0.04 in `islands`, 0.15 in
`heal-single-bridge`, 0.1 to 1.5 for the line's camera and 0.15 to 3 across the flapping bridge.

With the limit and without it, `large-model` (5M parameters, seeds 0 and 1) scores 87.7, 88.0 and 87.5, 87.8 at round 130.

On the report seeds, with `benchmarks/targets.py`, `flapping-bridge` ends at a disagreement of 0.006, 0.000 and 0.017, against
0.134, 0.000 and 0.064 before, and `heal-line` has no violation. The price shows on seed 101 of the bridge. That run learns slowly
from the start, before any limit applies: it reaches the target at round 35, where the run before the change took 25. With the
limit switched off it then ends at 85.6 points and a disagreement of 0.143, and with it at 85.1 and 0.006. Its gateway, a group of
one node, closes 73% of its gap without the limit and 58% with it, where the scenario expects 70%. We kept the limit, because
agreement is a promise. On seed 102, two logs from the start stay apart until round 105; before the change, forks lasted until 125.

What failed:

- **Counting the holders that are missing from the survey.** It would react within a round. But surveys that wait out an outage
  arrive together: `district` reports 19 to 76 of its 56 position holders, and the far side of the bridge is heard so seldom
  that its absence looks normal.
- **The delay of applied entries** misses a holder whose catch-up ends in a snapshot. One was behind for 70 rounds and reported no lag.
- **The age of the head** is 0.2 to 0.35 after one clean partition, as much as on the line, and would stop the winner from
  learning the returning area's data.
- **Past lag does not announce a rare long outage.** Seed 3 of the line never lagged by more than 5 entries while connected,
  and then lost 11.

What remains across the bridge is mostly a fork with a snapshot on one side, whose rounding alone takes 0.03 to 0.04 of the
threshold. A finer grid would lengthen the catch-up over the same bad link.

## One late entry

With the audit's data, 7 nodes still gain 4 points between rounds 30 and 45, and one entry then moves the outputs by 0.04 to
0.065. Shorter steps would cost that accuracy, so we looked at why a holder is late. In a simulation of the audit's topology
(1.25 s rounds, 2% loss, random updates), most late entries arrived just after the mid-round hello: an announcement was lost, and
the node did not probe, because a neighbour that needs no entry counted as a second source.

| who probes when the entry is late | rounds of 1,850 with a late holder | `district`, bytes per node and round |
| --- | --- | --- |
| nodes whose other neighbours all fetch from them | 29 | 16,050 |
| nodes with one neighbour that is no deeper | 5 | 16,700 |
| every node | 5 | 16,400 |

Every node now probes if the sensor has at most 16 holders; a larger fleet does so only in its first entries, while its mean
count rises. On real processes and a busy machine, before this change, 10 of 55 rounds had a late holder, so loss is not the
only cause there.

One class now holds both kinds of probe, with identical counters on 30 fault seeds. We kept two triggers: if only a late entry
caused probes, they could all precede the entry of a busy sequencer, and one lost announcement would again start an election.

## The drop after a heal

In `heal-single-bridge`, seed 1, the harbour scores 81.4 before the cut, 84.1 after 40 rounds on its own branch, 81.4 once it
has joined the winner, and 83.2 twenty rounds later. It loses what it gained by specialising, and there is no transient for a
delayed switch to hide: five more rounds on the old encoder would recover 0.4. Limiting the rate to 0.005 cuts the drop from 2.7
to 1.2, but only by leaving the harbour lower in every round (81.6, 80.4, 81.3), so we did not use it for that. A mean of the two
branches must reach the winner's holders as a second snapshot, after the loser's has crossed the bridge, which would take the heal
past 20 rounds. It was not built.
