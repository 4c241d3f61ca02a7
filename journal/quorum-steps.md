# Steps that wait for a quorum

## Problem

At 12,000 nodes with 5M parameters, about 1% of the holders counted in a step, and lidar's log stopped ([the baseline](full-size.md)). A step
took whoever was near the sequencer and met the round's deadline. [The cohort's rule](cohort-rule.md) says who should count. This entry is about
getting their sums back.

A packet model had shown that three changes work only together: a sparse cohort, a central sequencer and a quorum. It counted 87 to 89% of the
cohort in steps of 18.7 s, against 13% in 10 s. Without the quorum it counted 32%, and with whole rounds only a step took 22 s against 14.7.

## Design

[docs/design/round.md](../docs/design/round.md) has the rules. Where they depart from the model, the reason follows.

| part | model | here | why |
| --- | --- | --- | --- |
| The wait | until 80% has arrived, for at most 3 rounds | shrinks with the weight that has arrived, and ends at twice the slot | A district that has lost a link must still append in every round. The slot says whether waiting can pay, so no rule needs the fleet's size. |
| Surveys | read directly | sums without a factor, kept apart by entry | See below. |
| Release | by the sum's name | by a grant id | A name needs a memory of closed names, which a restart or an eviction loses. A repeated offer gets a new id, so nothing must be remembered. |
| Routes | ranks, searches and repair waves | the paths of release 0.5, and a wave only after a handover | Measured below. |
| Handovers | four, of shrinking reach | as long as each saves more than the last | As central after 1.2 handovers. |
| Jobs | one for each encoder | the round's job, and an update job for members | The heads and the commit stay at one a round. |

## Measurements

The *contributors* below include late sums, which later proved nearly worthless.

All are simulated, with the production engine and no training (`benchmarks.log_protocol --engine-only`), on one seed. The *test mesh* has one log with
4,900-byte factors, 1,850 holders of which 150 are rich, a central sequencer, jobs of 0.7 s and rounds of 7 s. Its members are 22 hops deep.
*Share* is the part of the contributed weight that counts in its own step.

| test mesh, each row with those above | step, rounds | share |
| --- | --- | --- |
| The first version | 1.45 | 0.30 to 0.70, rising over 8 steps |
| Offers 3 timeouts ahead, not 1.1 (2.2 was kept) | 1.48 | 0.67 |
| The sequencer waits for granted sums; a faster flood | 1.49 | 0.83 |
| No repair waves | 1.52 | 0.87 |

A member's 10.4 s consist of 2.3 s until it has the entry, 1.8 s until its job has ended, 2.2 s of waiting for the slot, 2.6 s of transfers, 0.6 s of
repairs and 0.3 s of waiting for other late sums. The rest is the sequencer's wait for the slowest.

- **The trunk arrives just after the slot.** The schedule's slack is in proportion to the remaining way, so it is zero at the last hop. A sum with
  most of the cohort missed its entry by 0.1 s, and then waited a whole step. More slack (1.7 times the delay) did not help: 1.64 rounds and 0.56.
- **Less slack is slower.** At 1.0 times the delay, sums no longer meet, and steps took 1.5 to 1.7 rounds.
- **The expected weight was a third of the real one** in the first steps, since values rise faster than surveys return. The quorum was then met at once.

### At full size

This is the target's city with the engine alone, at b75dfd8e: 30 rounds without faults, seed 101, and about 1.5 core-hours.

    python -m benchmarks.log_protocol scenarios/city-12000-streams-large.toml --engine-only --privacy --rounds 30 --seed 101 --list-entries

| log | steps by round 30 | seconds a step, from round 3 | contributors: median; least | slot, s | until 50 and 90% have an entry, s | depth |
| --- | --- | --- | --- | --- | --- | --- |
| camera | 15 | 20.8 | 110; 1 | 16.9 | 4.8, 7.2 | 40 |
| lidar | 14 | 22.7 | 126; 6 | 18.5 | 5.6, 8.2 | 47 |
| position | 17 | 17.9 | 157; 23 | 15.2 | 4.4, 6.9 | 38 |
| radar | 13 | 25.0 | 107; 27 | 17.9 | 5.3, 8.6 | 39 |

No log stops, all factors have 4,900 bytes, and the fleet had 5 elections after round 3. The mean node sends 27 kB of its 160, and the 99th percentile 93.

**The limit is now the number of steps: 13 to 17, where the packet model had 16 to 20.** [In lockstep](cohort-rule.md), 12 steps close about 79% of the gap, and 20 steps 88%.

- **The slot is four fifths of a step.** It is 7 s down, the job, and 1.3 times the path delay up. Handovers shortened it by only 1 to 3 s.
- **Two steps were empty or nearly so:** camera's tenth entry had one contributor, and radar's 13th followed an election. Neither is traced.
- **The cohort overshoots once,** to 530 to 810 members in three logs' fourth or fifth step. A holder lifts its bound two entries after its report, and the survey then had only 40 to 65% of the holders.
- **Later steps have 100 to 150 contributors** for 200 members, and 55 to 100% of the expected weight.

### With training

`sheafmesh simulate scenarios/city-2000-streams.toml --seed 1` ran once, near ef64abd6. That build has the encoder section, but not the longer local steps, and its budget could [starve a saturated relay's sums](local-heals.md).

**It closes 72% of the gap at round 30:** 77.3 points, between 55.1 and 86.0. The groups close 58 to 77%, and no checker reports a violation. The lidar copies disagree by 0.29 in that round, where the scenario expects 0.05.
The old protocol has no run of this scenario. Lockstep closes 85 to 92% with 20 steps at 12,000 nodes, so the network probably costs much, although three logs took 24 or 25 steps:

- From round 10 on, **55 to 58% of a step's weight was one entry late,** and it had about 72% of the expected weight. The slots were 0.4 to 0.9 round, so the sequencer did not wait. They may ignore the time that sums wait for a budget.
- The chosen surveys had from a tenth to all of the holders, so the cohort's thresholds varied from step to step.
- Position's log took 18 steps, none before round 10, with a median of 12 contributors.

With the longer local steps and the repaired budget, it closed 76%. [The near cohort](near-cohort.md) has the cause and what followed.

### Routes

| `district`, rounds 1 to 15 | route queries for each node and round | holders in a step | lag of 90% |
| --- | --- | --- | --- |
| 0.5.1's protocol | 3.1 | 87% | 2.4 to 5.5 s |
| Ranks, as in the model | 13 to 15 | about 60% | 5 to 13 s |
| Paths, with queries for surveys too | 5.1 | 82% | 4.4 to 7.4 s |
| Paths; a survey waits for the next entry's routes | 3.1 | 87% | 2.3 to 4.8 s |

A search by rank must reach a node below its origin, so it floods every node within its hop limit. A query by path spreads only among the nodes whose
routes are broken. The model never had more than 300 senders; here every holder sends a survey.

Repair waves come too late to count in their step, since the shrinking wait has ended it. They cost 2 to 6 datagrams for each node and round.

### Release at a full budget

A hub with five leaves sent 5 to 10 kB of offers and 17 kB of sums in a round, against 0.4 and 5 before. Its chunks waited behind entries, the
receiver asked again, and both copies were queued. Now a sender whose chunks wait tells the receiver how long, and doubles that each time. Offers fell
to 1 kB, and sums to 5.

### The sequencer's place

Shortest-path trees on two graphs of `city-12000`, from 25 random holders each, with the rooftops or all holders as the cohort. The figure is the
delay of 85% of the members, over that of nearly the best of 150 central nodes.

| rule for the holder with the greatest subtree times delay | after 1 handover | after 4 | handovers |
| --- | --- | --- | --- |
| Always, within 0.8/k of the mean delay (the model) | 1.16 | 1.07 | 4 |
| **If it saves 15% of all delay** | 1.16 | 1.10 | 1.2 |
| If it saves 22% | 1.26 | 1.30 | 0.4 |
| Its subtree less a fifth of all, if that saves 5% | 1.14 | 1.08 | 1.8 |
| Only a subtree with 45% of all, as for a tree's median | 1.19 | 1.16 | 1.7 |

On a line a fixed threshold never settles, so it grows with each handover. The old rotation lost four fifths of a step at each one, since the sums
followed the flood to the old sequencer. The successor's wave keeps them.

## Surveys

A survey without a sum needed no grant. After a late acknowledgement it also went to another neighbour, and the copies multiplied with each hop, to 26
times the holders on busy machines.

| option | verdict |
| --- | --- |
| Drop the counts of a repeated survey | The experiment's patch. It undercounts by half at 22 hops. |
| Keep each child's latest summary, and replace it | A child that changes its parent counts twice until the old copy expires. That is about 5% at each hop, or 11 times at 50. Not built. |
| Sketches that ignore duplicates | 32 samples take 640 bytes, and their error of 18% would restart the rate schedule. Not built. |
| **Deliver once, like a sum, and never add the reports for different entries** | One more small datagram. It cannot count a holder twice, and the test mesh counts 98%. |

That also deleted the rounds and parts with which deletions avoided being counted twice.

Two first guesses about which entry's survey to use were wrong. *Never an earlier one than last time* ignored a distant area for good, if no holders
lay between it and the near ones. *The fullest* stayed four entries behind, while stragglers trickled in.

## A new log

The rule first bounded the cohort by the distance of the farthest surveyed holder. A partial survey is no full disc, so 3,000 of 4,600 holders passed
in the third step. Now only a holder's own earlier report lifts its bound; that step then had about 550.

## Rules that counted one step a round

Three older rules assumed that a step is a round, and were wrong once a step could be longer.

- **Fork choice** added evidence for each entry, so a cut-off district with quicker steps would have outranked the city. It now adds it for each round.
- **A restarted member** waited a round, and could then contribute to the same long step again. It now skips that step.
- **Quarantine** counted faults within a window of rounds, which long steps could never fill. The window is now in steps.

## Evidence that no contribution counts twice

`tests/sync/log/test_handoff.py` runs the real sender and receiver of four nodes under random loss, reordering, copies of old datagrams, withdrawals and
crashes. It finds each of three planted bugs. The fault search checks the weights on the wire, and moves a released sum's weight back to its sender.

## Open

- **Slices** (sending a sum's chunks before all inputs are complete) are not built. Transfers are a quarter of a step.
- [Overlapping steps](near-cohort.md#overlapping-steps) were built, and lose.
- A log that starts in an outer area takes three or four poor steps before a survey shows the centre.
- A node whose job takes over half a round has no time for an update job, so its sum is often one entry late.
