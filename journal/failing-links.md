# Learning behind failing links, and late districts

## Problem

`valley` is four areas in a chain, with single bridges that are usable in both directions 56 to 67% of the time, and a power
cut in rounds 30 to 55. It should reach the target in 30 rounds. In `late-district`, 32 nodes join a pilot of 8 at round 401 and
should reach it within 15. Figures are simulated points at 0.1M parameters and 32,000 bytes per round, on tuning seeds unless
stated. Any change to one datagram changes a run's course, and one `valley` seed then moves by up to 2 points at round 30.

## Rooflines

| `valley`, rounds 0 to 30, seeds 1 to 8 | first contact of the far end | far holders within 4 entries of the town | points at round 30 |
| --- | --- | --- | --- |
| every link down 2% of the time | at once | | 82.2 |
| its outages, unlimited bytes, one-way push | | 0.83 to 1.00 | |
| its outages, unlimited bytes, request and reply | up to round 8.6 | 0.68 to 1.00, mean 0.81 | |
| measured | | 0.39 | 78.4 |

The target is about 82.5, so 30 rounds is what this fleet needs on *stable* links. On seeds 101 to 103 the far end cannot hear
the town before rounds 5.0, 9.2 and 7.8. The row can be met only by a fleet that also learns half again as fast.

`late-district`: the four snapshots are 50 kB, and a relay can spare about 15 kB per round, so the district contributes 5 to 6
rounds after the join, and all of it after 9. From its first step it needs about 18 more. With a free catch-up the row would be
18, so it too needs faster learning.

## The bottleneck

We expected the privacy budget, the anchor or the lag limit. It is the catch-up. On seed 4 the resort was not on the town's
chain once in 70 rounds. After an outage of 10 rounds, every hop must pass on 50 kB. A relay on the path spent 6 to 17 kB per round on
live entries, much of it repeated over links that worked in one direction only, and cleared about 2 entries per round and sensor.

Delivery, with random updates, seeds 1 to 8:

| change | within 4 entries, rounds 1 to 30 | rounds to heal after the cut |
| --- | --- | --- |
| none | 0.39 | |
| **a silent source is probed, not asked again** | 0.42 | 30.3 |
| and relays fetch the entries that they missed, unasked | 0.41 | |
| and their downloads outlive the request | 0.42 | 30.3 (without the row above) |
| and the snapshot is found by index, not by walking parents | | 28.1 |
| replay of up to 16 entries, 10 at a time | 0.42 | |
| partition timeout of 9 rounds, not 5 | 0.44 | |

Learning, seeds 1 to 8, at round 30:

| change | fleet | resort |
| --- | --- | --- |
| none | 78.4 | 71.4 |
| holders up to 16 entries behind contribute | 77.8 | 69.8 |
| also from another branch | 78.0 | 72.0 |
| partition timeout of 9 rounds | 78.5 | 72.0 |
| a served average of 4 / n for all fleets | 78.7 | 72.6 |
| **catch-up does not shrink the first 24 steps** | 78.6 | 71.4 |

All are within the noise. What remains is to push entries over a link whose return direction is down, and to send fewer copies.

## The lag limit stays

We planned to serve the entry of D rounds ago, so that steps could keep their size. First we measured what that could gain, by
removing the limit. Seeds 1 to 4:

| | points at round 150 | rounds to heal | worst disagreement from round 110 |
| --- | --- | --- | --- |
| with the limit | 83.4, 84.1, 84.5, 83.5 | 24, 34, 29, 40 | 0.05, 0.08, 0.06, 0.08 |
| without | 83.6, 84.4, 84.8, 83.6 | 40, 34, 29, 69 | 0.05, 0.10, 0.13, 1.47 |

Now that the served average is slow, the limit costs 0.2 points. Its short entries speed up the heal. A delay would need to
cover lags of 20 entries, and would add as many rounds to every heal, so we did not build it.

## Late districts

The join at round 81, seeds 1 to 4, and at round 121, seeds 1 and 2; the fleet's points so many rounds after it:

| | 9 | 14 | 19 | 24 |
| --- | --- | --- | --- | --- |
| join at 121: before | 62.8 | 74.7 | 79.6 | 81.6 |
| catch-up does not shrink the first 24 steps | 66.2 | 76.7 | 80.4 | 81.8 |
| **and the mean weight jumps with the schedule** | 67.6 | 78.0 | 81.2 | 82.5 |
| the schedule restarts at step 1, alone | 62.0 | 74.3 | 80.0 | 81.8 |
| no privacy budget, alone | 68.6 | 78.4 | 82.3 | 83.0 |
| join at 81: before | 69.1 | 78.2 | 81.1 | 82.1 |
| **both changes** | 73.2 | 80.2 | 81.7 | 82.4 |
| and a faster average in the first steps | 73.6 | 80.4 | 81.7 | 82.4 |

`district` scored 79.5 and 82.2 at rounds 10 and 15 before, and 79.6 and 82.0 with the last row (seeds 1 to 3).

## Budgets spent on a discarded branch

Halves that trained apart from genesis lose 1.7 and 2.0 points at the heal (seeds 3 and 4) and stay lower. Without the privacy
budget they lose nothing and gain 3, so the spent budget is the cause. We let a holder withhold its contributions once it had heard
of a branch that its own could never overtake. A smaller `flapping-bridge` then scored 85.1 at round 75 against 85.4 (seeds 1 to 8):
most of the budget is gone before the first contact, and the side stops improving meanwhile. A merge of the two branches is not built.

## The bound

The bound now adds the time that three transfers in turn (head, request, snapshot) wait for links, in a fluid model over the run's
own outages (`testbed/traversal.py`). On `valley` it is 33 to 61 rounds, where heals take 24 to 40. The least possible time, for
snapshots at the whole budget over the same outages, is 2.5 to 11.5. So the ratio is 4 to 14, and 16 on stable links, against a goal
of 2. A bound within 2x would be false: it is the heal that must get faster.

## Random meshes

`benchmarks/failing_links.py`, tuning seeds 1 to 16: 12 pass. The bound held in 15; in the other, the copies had agreed after 11
rounds and were apart again at the bound. Single changes on two meshes that fail, each one run:

| change | seed 5: worst group's gap closed | seed 11: harm |
| --- | --- | --- |
| none | 68% | 4.4 |
| no privacy budget | 63% | 0.7 |
| no lag limit | 58% | 4.4 |
| anchored only below half of the data | 48% | 3.7 |
| the served average slows from step 60, not 15 | 69% | 5.0 |
| the schedule restarts for a tenth more data, not a quarter | 55% | 2.9 |
| sums may be 16 rounds old, not 4 | 69% | 3.9 |
| a step with few contributions advances the schedule in proportion | | 4.1 |

Seed 11 is the cost of the privacy budget. Seed 5 has its labels at one end of five areas, and no single change helps it.

The last row, on eight tuning meshes, raised the fleet from 82.5 to 82.8 and the worst group from 81 to 86%, and `district` at round
15 went from 82.7 to 82.4 (seeds 1 to 4). Both are near the noise, so it is not in; it is the next thing to measure. Spending 4% of the
privacy budget per contribution, not 8%, gave 82.8 on those meshes.

Report seeds 101 to 130, at 9a6b388: 21 of 30 pass. Five have a group below 75%, two a harm above 1, two a `regression` and two a
`reconvergence` violation, both after the copies had agreed within the bound. Heals take 7 to 52 rounds, and the bound is 2.3 to 19
times the least possible time. The slowest group holds 90% of its gap by round 130 in only 8 meshes, from rounds 25 to 125.

At the same commit, seeds 101 to 103, `valley` reaches the target at rounds 85, 85 and 35 (first release: 75, 80, 30), and each run has
a violation. Seed 101 agreed after 24 rounds and was at 0.098 at its bound of 33. Seed 103 healed in 59 against a bound of 57. On seed
102 the town lost 2.9 points at round 30. `late-district` takes 39, 29 and 24 rounds from the join (first release: 40, 40, 35).

## A side that cannot send

In fault seeds 17 and 889 a holder behind a one-way cut elected itself after the bound. Its standing request brought 8 more entries,
each of which restarted a timeout of up to 11 rounds. An announcement now carries the greatest age of a standing request on its path,
and the timeout and the head's expiry count from then, also below a relay. Ending the pushes as soon as the link is silent would have
needed no field, but pushes exist for such links. Seed 17 fails at 0e7ef89 and passes there with only this change.
