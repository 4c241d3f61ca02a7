# The main job at full size

The target is 90% of the gap by round 30, with 12,000 nodes, 5M parameters and arriving labels: `scenarios/city-12000-streams-large.toml`.

| run | seed | points at round 30 | gap closed | violations |
| --- | --- | --- | --- | --- |
| [139a2c3a](#the-baseline) | 801 | 63.4 | about 25% | 490, and stopped at round 36 |
| [With a near cohort and folded updates](#with-a-near-cohort) | 2701, fresh | 83.6 | 86.6% | 1 |
| [With position's repairs](#with-positions-repairs) | 2701 again | 85.2 | 92% | none |
| [7450dad1](#on-a-fresh-seed) | 2801, fresh | 85.6 | **91.8%** | none |

**The last run passes every expectation of the scenario, at the first attempt on its seed.** With 0.1M parameters, the city [closes 84%](#01m-parameters-again), and with an archive it [needs 16 rounds](#with-an-archive) for a target of 15.

## The baseline

The question was how far 139a2c3a is from that target, and where its time goes. One machine cannot answer it, since the nodes need about 2,500 GiB.
The scenario ran once, with seed 801, on 120 virtual machines of 8 cores and 32 GiB, with 100 node processes on each. It cost 182 core-hours.

**At round 30 the fleet scored 63.4 points, which is about 25% of the gap. The target is about 82.5.** With 0.1M parameters, the same seed and samples close 65%.

The run has three defects, all of them the testbed's:

- It was stopped at round 36, before the partition and the power cut. Two machines had run out of memory, and most of those of the centre had no idle core.
  The scorers alone used about 2.3 cores and 7 GB on each, so the figures mix the protocol's limits with slow jobs.
- The scorers fell behind and then read later checkpoints than were due: rounds 1 to 12 got almost the same value. At round 30 they scored 162 of the 200 sampled nodes.
- The references are the 0.1M model's on the same samples, 55.9 for `local` and 85.4 for `central`. One training of a 5M reference took about half an hour.

| until round 30 | |
| --- | --- |
| **Time to the target** | **not reached in 300 s** |
| Least time for the same work | 144 s |
| - its bytes at the budget's rate, on the mean node; on the busiest | 59 s; 193 s |
| - its CPU time on the 960 cores; on the busiest node's own core | 144 s; 54 s |
| **Phases: when half, 90% and the last had finished** | |
| A node has its first model | 0.3, 0.4, 14 s |
| A holder has a round's entry, from that round's start | 6.2, 11.4, 41 s |
| A node has trained and committed, from that round's start | 6.1, 12.8, 96 s |
| A restarted node has committed | 2.4, 20, 78 s |
| Predictions at the rooftops: the median, and the slowest 1% from | 6.7, 304 ms |
| **The nodes' time** | |
| Computing the round's job | 2.7% |
| Committing to the disk | 1.2% |
| Waiting for a core of the shared machine, before or in the job | 33% |
| Waiting for the round's entries | 23% |
| Waiting for the next round | 41% |
| Beside those: sending | 4.5% |
| Busy cores: the least, the median and the greatest machine | 58, 93, 100% |

**Why the last ones were last.** The slowest tenth of the entries had travelled 75 hops, against 50 for the rest, and their machines were no busier.
The slowest commits were on saturated machines, where a job waited 4.2 s for a core and then took 8.2 s.

| sensor | holders | entries with a step, in 30 rounds | contributors to a step: median; greatest |
| --- | --- | --- | --- |
| camera | 3,272 | 27 | 63; 410 |
| radar | 6,057 | 26 | 52; 319 |
| lidar | 4,856 | 13, all by round 18 | 9; 36 |
| position | 6,343 | 10 | 22; 70 |

The whole run had 582 elections, and 16% of its jobs were late. Sequencers appended 818 entries until round 30, of which 122 reached most holders.
Disagreement was up to 0.50 at round 20, and 0.11 at round 30. `availability` was violated 490 times until round 30; the incomplete record shows no violation of the budget, order, durability or privacy.
A node used 178 MiB (PSS) and 0.39 CPU seconds a round, and wrote 474 kB a round.

What follows from it:

1. Coordination is the limit, and bytes are not. About 1% of the holders count in a step, while the mean node sends a fifth of its budget.
2. A slow job empties a step, because a contribution must be trained and summed within its entry's round. Small Arm boards would be as slow as these machines were.
3. A log can stop although thousands of its holders have labels. Lidar's sequencer probably stood in an outer area, where nodes have too few labels for a privacy budget. That was not traced.
4. The testbed could not hold its own target.

[A testbed for that size](testbed-density.md) has what was changed since.

## With a near cohort

The question, written before the run: how much of the gap do the near cohort and the folded updates close by round 30, where does the time go,
and do the promises hold through the partition and the power cut? The models of learning omit the network, the engine's runs omit the learning,
and the simulator with both would need about 2,500 GiB. The nodes' memory makes 130 hosts of 32 GiB the smallest cluster that answers it.

The run was at f37ca643, less its last few commits, with the fresh seed 2701, on 130 virtual machines of 8 AMD EPYC cores, 92 node processes on each. It cost 344 core-hours, start-up included.
The references are the 5M model's, for this seed. They were trained at c295c9aa, which has the same trainers.

**At round 30 the fleet scored 83.6 points, or 86.6% of the gap. The target is 84.7. It held 90% from round 55 on.** The worst group, the rooftops, closed 77%.

| round | mesh | `local` | `central` | gap closed | worst group |
| --- | --- | --- | --- | --- | --- |
| 10 | 58.6 | 50.6 | 84.2 | 24% | -3% |
| 15 | 73.5 | 52.1 | 85.1 | 65% | 43% |
| 20 | 79.1 | 53.6 | 86.0 | 79% | 69% |
| 25 | 82.3 | 55.1 | 86.9 | 86% | 77% |
| **30** | **83.6** | **56.6** | **87.8** | **87%** | **77%** |
| 40 | 85.0 | 58.9 | 88.7 | 88% | 78% |
| 55 | 86.5 | 60.8 | 89.4 | 90% | 80% |
| 80 | 88.0 | 63.9 | 90.5 | 91% | 80% |

The references are exact in rounds 1, 8, 30, 40 and 80. Between 8 and 30 they are interpolated, which flatters those rounds a little.

| until round 30 | |
| --- | --- |
| **Time to the target** | **550 s** |
| Least time for the same work | 93 s |
| - its bytes at the budget's rate, on the mean node; on the busiest | 39 s; 162 s |
| - its CPU time on the 1,040 cores; on the busiest node's own core | 93 s; 63 s |
| **Phases: when half, 90% and the last had finished** | |
| A node has its first model | 0.2, 0.3, 1.1 s |
| A holder has an entry, from its append | 3.7, 6.6, 28 s |
| A member has trained between rounds, from when that was due | 0.2, 0.6, 2.8 s |
| A node has trained and committed, from that round's start | 3.7, 7.4, 24 s |
| A restarted node has committed (whole run) | 1.5, 2.6, 15 s |
| A cut-off node has the majority's heads, from the heal in round 55 | 10, 14, 67 s |
| Predictions at the rooftops: the median, and the slowest 1% from | 3.7, 36 ms |
| **The nodes' time** | |
| Computing the round's job | 1.4% |
| Committing to the disk | 0.4% |
| Waiting for a core of the shared machine, before or in the job | 3.5% |
| Waiting for the round's entries | 33% |
| Waiting for the next round | 61% |
| Beside those: sending | 2.9% |
| Busy cores: the least, the median and the greatest machine | 20, 42, 80% |

**Why the last ones were last.** The slowest tenth of the entries had travelled 66 hops, against 45. The slowest commits had waited 6.9 s for their entries, against 3.
The slowest restarts were of nodes with more sensors, and the slowest members had longer jobs, 0.8 s against 0.2.

| sensor | steps by round 30 | median seconds between steps | members of a step | of those, counted | their median hops | contributors: least, median |
| --- | --- | --- | --- | --- | --- | --- |
| camera | 20 | 15.2 | 334 | 42% | 42 | 10, 77 |
| lidar | 22 | 13.3 | 248 | 55% | 36 | 7, 118 |
| position | 12 | 15.3 | 143 | 52% | 33 | 1, 85 |
| radar | 21 | 13.4 | 237 | 56% | 39 | 18, 133 |

A step's factor had about 2,450 bytes, and 94 to 97% of the members had trained in time. A node took 132 MiB and 0.24 CPU seconds a round, and wrote 714 kB.

**One promise was violated once.** A restarted rooftop refused four requests in its second round, since it replayed its four logs twice, which took 8.7 CPU seconds.
The other ten checkers found nothing. The district served the majority's weights in the round of its heal, as its own entries had not yet been activated, and no copies differed in rounds 75 and 80.
The report noted 55 checkpoints that were replaced before they were read; five scored rounds lack one of the 200 nodes.

What stands between 83.6 and 84.7:

1. **Position.** Its holders may not contribute before they have 64 readings, so its first full step came in round 13.7. Nodes with only that sensor score 73.0, where `central` has 85.7.
   That is 1.0 of the 4.2 points that the fleet lacks. Those with position and another sensor lack 1.8.
2. **Half of the members' sums miss their step.** The faster model of learning puts that at 0.45 points.
3. **The first sequencers of three logs stood in outer areas,** and handed over only in rounds 9 to 15. Their steps took 1.7 rounds until then.
4. The curve is flat from round 25 on, so further steps are not what is missing. Blockage lacks 5 points, and beams 3.

## With position's repairs

The question: do the repairs of those four points reach the target, and does the restart now keep the promise? The run was at e23ddc12, with the same seed and references, on 140 machines. It cost about 350 core-hours.

**The fleet closed 92% of the gap at round 30, and at least 91.4% in every later scored round, through the partition and the power cut. The worst group never closed under 80%. No checker found a violation.**
The report says that the target was reached in round 22. That depends on the references between rounds 8 and 30, which are interpolated and probably too low. Against round 30's `central`, 84.7 points were first reached in round 26.

| round | 10 | 15 | 20 | 25 | **30** | 40 | 55 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| points | 62.4 | 76.0 | 82.3 | 84.4 | **85.2** | 86.2 | 87.1 | 88.2 |
| gap closed | 35% | 72% | 89% | 92% | **92%** | 92% | 92% | 91% |
| in the worst group | 14% | 63% | 76% | 83% | **82%** | 83% | 83% | 80% |

| until round 30 | |
| --- | --- |
| **Time to the target** | **220 to 260 s** |
| Least time for the work of 30 rounds | 82 s |
| - its bytes at the budget's rate, on the mean node; on the busiest | 38 s; 160 s |
| - its CPU time on the 1,120 cores; on the busiest node's own core | 82 s; 60 s |
| **Phases: when half, 90% and the last had finished** | |
| A node has its first model | 0.1, 0.2, 0.9 s |
| A holder has an entry, from its append | 3.4, 5.7, 27 s |
| A member has trained between rounds, from when that was due | 0.2, 0.4, 2.1 s |
| A node has trained and committed, from that round's start | 3.4, 7.4, 15 s |
| A restarted node has committed (whole run) | 1.1, 2.0, 3.5 s |
| A cut-off node has the majority's heads, from the heal in round 55 | 16, 21, 46 s |
| Predictions at the rooftops: the median, and the slowest 1% from | 3.2, 26 ms |
| **The nodes' time** | |
| Computing the round's job | 1.3% |
| Committing to the disk | 0.4% |
| Waiting for a core of the shared machine, before or in the job | 3.0% |
| Waiting for the round's entries | 33% |
| Waiting for the next round | 62% |
| Beside those: sending | 2.8% |
| Busy cores: the least, the median and the greatest machine | 19, 31, 66% |

The slowest tenth of the entries had travelled 66 hops, against 43, and the slowest commits had waited for their entries. None of 353,000 judged requests failed.

| sensor | steps by round 30 | median seconds between steps | members of a step | of those, counted | contributors: least, median |
| --- | --- | --- | --- | --- | --- |
| camera | 23 | 12.9 | 252 | 49% | 18, 104 |
| lidar | 22 | 12.9 | 236 | 64% | 10, 152 |
| position | 17 | 12.5 | 114 | 59% | 3, 80 |
| radar | 22 | 12.9 | 274 | 52% | 20, 138 |

A node took 156 MiB and 0.25 CPU seconds a round. The fullest machine reached 90% of its memory, with 86 nodes.

The 1.6 points are the sum of several changes, which one run cannot separate. Nodes with only position rose from 73.0 to 81.1, and the other sets with position by 0.6 to 3.2; the sets without it rose by 0 to 1.0.

| change | its own evidence |
| --- | --- |
| Position's single units, whole batches and longer steps ([folding](folding.md)) | 5.5 points on position in lockstep, seeds 2 and 3 |
| A slot and a handover before the holders can contribute ([near cohort](near-cohort.md#a-new-log-in-a-city)) | 17 steps of position by round 30, from 12 |
| Smaller entries in a new log, and a handover that is always sought | 22 or 23 steps in the other logs, from 20 to 22 |
| A lower prior for an early `local` model | 0.6 points in a simulation of 64 nodes |
| One replay at a restart | The slowest restart took 3.5 s, from 15 |

**More steps would not help now.** Nodes wait for 95% of the time, the mean one sends an eighth of its budget, and the closed share is level from round 25 on.
Position cannot start before round 10, and blockage holds most of the remaining 2.6 points. [Folding](folding.md) has the next steps for the learning.

**Radar's log failed in the partition,** which the score hides: it had no useful step for 17 rounds, and then up to 3,900 members ([the bug](bugs/isolated-sequencer-empties-sampled-cohort.md)).

## With 0.1M parameters

The question, written before the run: do the relays' budgets of 32,000 bytes let enough sums through at 12,000 nodes, and what do slow jobs cost? In the engine, a square of 2,800 nodes
counts only 40% of its members at that budget. A simulation of the whole city with training would take about 20 core-hours and 300 GiB.

**The first run failed, because the cluster was too small.** We had guessed 0.15 CPU seconds for a node's round, and put 273 nodes on each of 44 machines. A round took 0.19 to 0.27, as much as with 5M parameters.
From round 2 on, 40 to 75% of the machines' seconds had no idle core. Entries took 9 to 25 s to reach the median holder, and from round 11 on the logs split into hundreds of branches.
The fleet scored 61.5 at round 30 (seed 2702, 49 core-hours). No relay's budget was the limit, and the variant with slow jobs was not run.

It does show a weakness: once an entry needs more than the partition timeout to cross the mesh, holders elect sequencers everywhere, and that traffic keeps the machines saturated. [The timeouts now follow that](slow-meshes.md).

**On the 140 machines, at e23ddc12, the same seed closed 80% of the gap at round 30:** 80.7 points, between 56.8 and 86.5. The rooftops closed 66%. The scenario was `city-12000-streams`, cut to 30 rounds, and no checker found a violation.
Position's copies differed by 0.11 in that round, since a young log has no delay. It cost about 115 core-hours.

| sensor | steps by round 30 | members of a step | of those, counted | contributors: least, median |
| --- | --- | --- | --- | --- |
| camera | 21 | 367 | 25% | 10, 91 |
| lidar | 21 | 352 | 22% | 11, 83 |
| position | 11 | 107 | 20% | 2, 23 |
| radar | 22 | 392 | 23% | 32, 79 |

**Here the relays' budgets are probably the limit.** The machines were a third busy, and 92 to 94% of the members had trained in time, but three quarters of their sums missed the step.
The mean node sent 39% of its budget, and the busiest 85%. In the engine, a relay with over 24 kB a round spends 7.3 on entries, 6.8 on the headers of its datagrams, 6.1 on sums, 2.4 on projections and 1.6 on announcements.
Try a bounded cohort first, then fewer datagrams for offers, grants and announcements.

## On a fresh seed

The questions, written before the run: does the target hold on seed 2801, which nothing was tuned on? Does the majority keep its steps through the partition, now that buses
no longer carry a cut-off sequencer's entries? And how much do the relays' savings give the city with 0.1M parameters, on seed 2802? The nodes' memory again makes 140 hosts the smallest cluster.

The three runs below were at 7450dad1, on 142 machines of 8 cores. Together they cost 579 core-hours. The archive's was added since no simulation of that size fits one machine.

**With 5M parameters, the fleet closed 91.8% of the gap at round 30, and no less in any later scored round. The worst group, the rooftops, closed 77 to 81% from then on. No checker found a violation.**

| round | 10 | 15 | 20 | 25 | **30** | 40 | 55 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| points | 63.7 | 77.0 | 82.3 | 84.6 | **85.6** | 86.9 | 88.2 | 89.8 |
| `local` | | | | | **57.6** | 60.0 | | 65.2 |
| `central` | | | | | **88.0** | 89.3 | | 91.2 |
| gap closed | 37% | 75% | 88% | 92% | **92%** | 92% | 93% | 95% |

The report gives round 22 for the target, on interpolated references. Round 30's target of 85.0 points was reached between rounds 25 and 30.
The references were trained before this build's changes, by the code of 282405a6. Round 30's `central` was trained again with this build, and scored the same 88.04 points.

| until round 30 | |
| --- | --- |
| **Time to the target** | **220 to 300 s** |
| Least time for the work of 30 rounds | 70 s |
| - its bytes at the budget's rate, on the mean node; on the busiest | 36 s; 151 s |
| - its CPU time on the 1,136 cores; on the busiest node's own core | 70 s; 64 s |
| **Phases: when half, 90% and the last had finished** | |
| A node has its first model | 0.1, 0.3, 0.9 s |
| A holder has an entry, from its append | 3.5, 6.1, 42 s |
| A member has trained between rounds, from when that was due | 0.2, 0.4, 2.2 s |
| A node has trained and committed, from that round's start | 3.3, 7.4, 16 s |
| A restarted node has committed (whole run) | 1.6, 3.3, 7.2 s |
| A cut-off node has the majority's heads, from the heal in round 55 | 6.5, 10, 28 s |
| Predictions at the rooftops: the median, and the slowest 1% from | 3.0, 31 ms |
| **The nodes' time** | |
| Computing the round's job | 1.1% |
| Committing to the disk | 0.3% |
| Waiting for a core of the shared machine, before or in the job | 2.3% |
| Waiting for the round's entries | 33% |
| Waiting for the next round | 63% |
| Beside those: sending | 2.7% |
| Busy cores: the least, the median and the greatest machine | 14, 28, 71% |

**Why the last ones were last.** The slowest tenth of the entries had travelled 69 hops, against 43, and the slowest commits had waited 7.3 s for their entries, against 3.
None of 353,000 judged requests failed. A node took 127 MiB and 0.24 CPU seconds a round, and wrote 319 kB. The report noted 76 checkpoints that were replaced before they were read; some scored rounds lack one of the 200 nodes.

| sensor | steps by round 30 | members of a step | of those, counted | contributors: least, median | steps in the 15 rounds before, during and after the partition |
| --- | --- | --- | --- | --- | --- |
| camera | 21 | 276 | 46% | 9, 85 | 10, 7, 9 |
| lidar | 21 | 292 | 46% | 13, 106 | 10, 10, 10 |
| position | 16 | 132 | 59% | 2, 94 | 11, 11, 10 |
| radar | 22 | 332 | 51% | 28, 134 | 10, 10, 10 |

The majority kept 93% of its steps, and camera's log 70%: it had an empty entry as the power cut began. No sequencer stood in the west this time, so this run does not test [the buses' rule](bugs/isolated-sequencer-empties-sampled-cohort.md).
From round 30 on no cohort exceeded 373 members, but [a new log's did](bugs/new-log-overshoots-cohort.md), with up to 1,225.

**What stands in the way of a shorter time is the mesh's depth.** The nodes wait for 96% of the time, and send an eighth of their budget. A step is 40 hops down and 40 up, which takes 13 s,
and the target needs about 18 steps. [Overlapping steps](near-cohort.md#overlapping-steps) learn less, and a nearer cohort lacks the label-rich nodes.

### 0.1M parameters again

**Seed 2802 closed 84% at round 30:** 81.4 points, between 56.4 and 86.0. The rooftops closed 68%, and position's copies differed by 0.08. No checker found a violation.
The seed differs from that of the 80% above, so the four points are not all the changes'.

| sensor | steps by round 30 | members of a step | of those, counted | contributors: least, median |
| --- | --- | --- | --- | --- |
| camera | 22 | 301 | 33% | 19, 105 |
| lidar | 23 | 312 | 39% | 20, 121 |
| position | 13 | 143 | 31% | 2, 49 |
| radar | 21 | 325 | 25% | 15, 74 |

**What stands in the way is the budget of the 3% of relays that carry several trunks.** The mean node sends 37% of its budget, and the busiest 84%.
Entries of twice their 800 bytes would add 1.1 points in lockstep, but in the engine they leave a third of the contributors, which loses that again. With 85 contributors and these entries, lockstep itself closes 87 to 93%.

Radar's log had three handovers, which did not lower its members' median of 40 hops. Each was followed by one or two steps with 15 to 76 contributors. A holder's score may count its subtree twice after a stall; that was not traced.

### With an archive

**`city-12000`, cut to 20 rounds, reached the target in round 16 on seed 2803, from 29 at 139a2c3a on another seed.** Round 15 had 89.0% of the gap, and round 20 had 93%. No checker found a violation.

Each log took 10 or 11 steps by round 15, and only 15 to 24% of their members counted. In three logs the second step had 1,400 to 1,760 members, and the next ones then counted 14 to 52.
The fourth log had no such step and counted no more, so [that](bugs/new-log-overshoots-cohort.md#what-it-costs) is not what costs the round. The relays' budgets make its steps take 1.3 to 1.6 rounds.

## The release

The questions, written before the run: does the release candidate, with its repairs of clocks, activation, storage and jobs, still meet the target on a second fresh seed, 2901?
And does it keep every promise through the partition and the power cut? 12,000 processes do not fit one machine, and their memory makes 140 hosts the smallest cluster.

**At 2078cd69, seed 2901 closed 88.8% of the gap at round 30, and so misses the target by 0.33 points.** It stayed at 89 to 90% until round 55, and ended at 91%. The worst group closed 78%. No checker found a violation, and none of 352,000 requests failed.

That raised a further question, also written before its run: is that the seed, or had the code lost three points of the gap since 7450dad1? **It is the seed.** The same build repeated seed 2801 until round 35, and closed 92.1%, after 91.8% before.
Its scores in rounds 10 to 30 are within 0.2 points of the earlier run's, so one run measures a seed well. The two seeds' mean is 90.5%: the release is at the target, and not safely above it.

| round | 10 | 15 | 20 | 25 | **30** | 40 | 55 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 2901: points | 59.8 | 72.9 | 79.7 | 82.2 | **83.5** | 85.0 | 86.1 | 87.9 |
| `local` | | | | | **57.0** | 59.0 | | 64.1 |
| `central` | | | | | **86.8** | 88.0 | | 90.2 |
| gap closed | 29% | 66% | 84% | 89% | **89%** | 90% | 90% | 91% |
| seed 2801: gap closed | 38% | 76% | 88% | 92% | **92%** | | | |

Both ran on 142 machines of 8 cores, and cost 566 core-hours together. Seed 2901's references were trained by the code of bfc9cc1b.

| seed 2901, until round 30 | |
| --- | --- |
| **Time to the target** | **550 s;** 89% after 250 s |
| Least time for the work of 30 rounds | 65 s |
| - its bytes at the budget's rate, on the mean node; on the busiest | 36 s; 157 s |
| - its CPU time on the 1,136 cores; on the busiest node's own core | 65 s; 47 s |
| **Phases: when half, 90% and the last had finished** | |
| A node has its first model | 0.1, 0.2, 0.7 s |
| A holder has an entry, from its append | 3.3, 5.7, 36 s |
| A member has trained between rounds, from when that was due | 0.1, 0.3, 1.0 s |
| A node has trained and committed, from that round's start | 3.5, 7.3, 12 s |
| A restarted node has committed (whole run) | 1.0, 1.4, 6.7 s |
| A cut-off node has the majority's heads, from the heal in round 55 | 10, 15, 45 s |
| Predictions at the rooftops: the median, and the slowest 1% from | 2.6, 14 ms |
| **The nodes' time** | |
| Computing the round's job | 1.0% |
| Committing to the disk | 0.2% |
| Waiting for a core of the shared machine, before or in the job | 1.3% |
| Waiting for the round's entries | 35% |
| Waiting for the next round | 62% |
| Beside those: sending | 2.7% |
| Busy cores: the least, the median and the greatest machine | 15, 24, 38% |

**Why the last ones were last.** The slowest tenth of the entries had travelled 67 hops, against 43, and the slowest commits had waited 7.0 s for their entries, against 3.2.

| sensor | steps by round 30 | members of a step | of those, counted | contributors: least, median | steps in the 15 rounds before and during the partition |
| --- | --- | --- | --- | --- | --- |
| camera | 20 | 339 | 45% | 15, 137 | 11, 10 |
| lidar | 21 | 379 | 35% | 1, 105 | 11, 10 |
| position | 17 | 136 | 59% | 1, 87 | 11, 11 |
| radar | 22 | 329 | 50% | 21, 142 | 10, 5 |

**The majority kept 84% of its steps, against a target of 90%.** Radar's sequencer stood in the district that was cut off. The majority elected another after 6 rounds, and stepped again after 8. The copies agreed 5 rounds after the heal.

### What stands in the way on this seed

**It is the level that the encoders reach, and not their speed.** The seed has as many steps and contributors as 2801, its share is flat from round 25 on, and it is still 3.5% of the gap behind in round 80.

| points below `central`, round 30 | beam | beam and blockage | blockage | radar alone | position alone | lidar alone |
| --- | --- | --- | --- | --- | --- | --- |
| seed 2801 | 0.5 | 2.6 | 4.3 | 2.6 | 3.9 | 0.8 |
| seed 2901 | 1.9 | 3.3 | 4.6 | 4.6 | 5.4 | 2.3 |

Blockage is the largest deficit on both seeds, and [needs other nodes' heads](blockage-in-a-mesh.md). The seeds differ mostly in beams, with every sensor. Lockstep had shown a spread of 88 to 93% between seeds too.
Three logs again had [three steps of 900 to 1,300 members](bugs/new-log-overshoots-cohort.md), and camera's first sequencer kept its role until round 8. That explains the slow start, but position had neither, and is as far behind. So no change to the cohort was tried.

## How to run it

**Train the references first,** on one machine, once for the seed. They do not depend on the protocol, and the run does not need them.

    sheafmesh references scenarios/city-12000-streams-large.toml --seed SEED --output references-SEED.json

That takes 5.4 core-hours and about 30 GB of memory. With 0.1M parameters and 30 rounds it takes 0.7.
Train them again if `model/` has learned to fit better heads since: the report notes when a file is from other code.

**Then start one shard on each host,** from a checkout with its `.venv`. `HOSTS` is the same comma-separated list on all, and `I` a host's index in it.

    .venv/bin/python -m benchmarks.time_profile.trace scenarios/city-12000-streams-large.toml --seed SEED \
        --hosts HOSTS --host-index I --output SHARD --data-root NODES > SHARD/log 2>&1

`SHARD` must exist, for the log, which shows the nodes that are up, serving and in sync in every fifth round. SIGTERM to that process stops a shard and keeps its record and trace.

**Use 130 to 140 hosts of 8 cores and 32 GiB.** The memory decides that: with 85 nodes, the fullest host reached 78% of it. The whole run takes about 20 minutes, or 350 core-hours.
With 0.1M parameters the CPU decides, and 44 hosts are far too few. The hosts need the source and its dependencies only; `PYTHONPATH` can replace a `.venv`.

| on each host | |
| --- | --- |
| Start-up | about 100 s until round 0 |
| The run | 800 s. The scorer then finishes within half a minute. |
| `NODES` | 54 MB a node |
| `SHARD/record` | 0.4 MB |

**Copy each `SHARD/record` to one machine,** keeping the shards apart, and merge them. The second command prints this page's tables.

    sheafmesh report shards/* --references references-SEED.json --output report
    python -m benchmarks.time_profile.summary shards/* --references references-SEED.json

Run both with the commit that made the record. Before a full run, repeat the [test of one host](testbed-density.md#a-nodes-memory-and-cpu), since a node's cost moves with every change of its training.
