# The simulator and the fault search

## Problem

Every tuning decision needs runs of the production node at 100 to 1,000 nodes, and every promise needs thousands of
fault schedules with a seed that reproduces each. Real processes give neither: they are slow, and not repeatable.

## One timeline, one link model

`plan.py` resolves all events, restarts and bus moves to a list of idempotent actions before the run, and `links.py`
keeps all of its state per sender. `simulate` and `cluster` share both, so they differ only in who executes.

- Outages use a hashed counter per direction, not the sender's random stream. So they do not depend on traffic, and two
  engines meet the same outages. A `random.Random` per direction would take 2.5 kB, or 180 MB at 12,000 nodes.
- The spanning tree comes from the Delaunay triangulation and the shortest pairs from a k-d tree. The city and the plan
  of `city-12000` build in 1 s.
- A bus keeps its site when it moves. Otherwise each move would invalidate its labels, for the references too, and the
  group's score would measure drift and not the mesh.

## Parallel and still deterministic

Events are ordered by (time, source, the source's own sequence number), so a node's inputs do not depend on the
sharding. Workers advance in windows of the minimum link latency (20 ms, so up to 500 windows per round). Jitter is only
ever added to the latency for that reason. Training is about half of the CPU time and would put one job in each window,
so completion times are rounded to a grid of 0.03 round, where many jobs meet in one window.

Not built: running a job whenever its worker is idle. A job that shares state with the event loop would then make
results depend on the worker count.

| `district`, 100 nodes, 0.1M parameters, simulated | 1 worker | 8 workers |
| --- | --- | --- |
| 10 rounds, gossip, first trainer, idle cores | 36 s | 7.6 s |
| 30 rounds, log, tuned trainer, machine oversubscribed more than 10x | 130 s | 89 s |

The goal was 100 rounds in well under a minute on 8 cores. At 4.3 core-seconds per round with the tuned trainer, 8 cores
need at least 54 s, and about 90 s at the first row's efficiency, so it is missed.

Each window waits for its slowest worker, so on a busy machine one worker per seed is better. Scores, traffic and
process events are identical for any worker count. Disagreement differs in its fourth digit, because each shard stores
float16 means.

## Fault search

Each seed enables a random subset of the fault kinds. The first version used only the smallest model and 44 rounds,
which never reaches a periodic snapshot and needs few chunks per transfer; model size and run length now vary. A seed costs
2.4 core-seconds on an idle core and 3.2 on a shared one, against a goal of 1 to 2. Scoring is skipped and the leak
search covers one round; what remains is a flat profile, 44% of it the production trainer, which was kept.

Double counting is checked on the wire and not by tracing inside the accumulator: a node earns credit for what it trains
and is sent, and spends it on sums and entries. Credit expires after K + 4 rounds, so that lost sums cannot mask a later
duplicate for long. Each added invariant has a planted bug in `tests/simulator/test_fault_search.py`.

| finding | first seen after | outcome |
| --- | --- | --- |
| A node that booted with its wall clock ahead waited up to 3 rounds before it answered. | 10 seeds | Fixed: it takes a neighbour's time, and never waits. |
| A node that restarted on a full disk never answered. | 10 seeds | First "fixed" by serving the stored model. That was a wrong guess: see the next row. |
| An old copy of a disk that was also full then reported round 2 after 13. | 235 seeds | Reverted. A node cannot tell the two disks apart, and a wrong answer is worse than none. |
| A holder learned of a head whose parent the sequencer then lost. Nobody could reach it, so the modality stalled for 14 rounds against a bound of 13. | 229 seeds | Fixed: an unreachable head expires sooner. |
| A copy one entry behind had a disagreement of 0.15. | 10 seeds | The log now serves a moving average of the weights. |
| A current datagram that was delayed by 6 rounds set an unconfirmed clock back by as much. | 1,554 seeds | A limit: the next fresh datagram corrects it. |
| Two empty nodes whose clocks were both an hour before the epoch held their fleet there. | 1,501 seeds | A limit: by every clock that agrees, the fleet has not started. |
| Gossip's weights grew without bound: norm 10, 70 and 1,230 at rounds 100, 400 and 800 (4 nodes, 1,500 parameters). | the memory run | Fixed in the gossip engine: momentum amplified its quantisation noise. |

Two checks were wrong at first, and were replaced:

- "Disagreement is under the threshold at the last round" failed about 4% of the seeds, because one lost datagram leaves a
  holder one entry behind. The report's per-heal check also fired where other injected faults ran into the bound. Both
  are replaced by: all holders of a stable component serve one entry hash of one sequencer, within the bound after the
  last fault and again at the end. With bit-identical replicas that is a disagreement of 0, but at one entry and not at
  one instant. The per-heal findings are still counted, as `faults_within_bound`.
- The memory run also compares database sizes, and these rose by 5 to 11% after a warm-up of 2,000 rounds and then stayed
  level. Fragmentation was a wrong guess: `VACUUM` changed little. By table, the records stay at 40 kB, and the last
  1,024 commits' applied updates grow from 54 kB to 79 kB by round 2,100 and no further. The database's warm-up is now
  3,000 rounds; that of memory is still 2,000.

## Narrowing the limits

The search excused too much: every per-heal reconvergence finding, every later rollback of a node that had once lost a
disk under a wrong clock, and all convergence in a fleet that agreed on a time before the epoch. Each limit now needs
its cause in the schedule.

| before | now |
| --- | --- |
| `faults_within_bound`, any reconvergence finding | Excused only if a recorded fault overlaps the bound, or if the copies had agreed and are one entry of one term apart. Convergence is judged after every fault that a quiet bound follows, not only after the last. |
| `lost_disk_and_wrong_clock` | Only a reply below the lost disk's rounds, and not below the new disk's or the node's clocks. |
| `empty_disk_and_clock_before_epoch` | Only within the 15 minutes that a node waits. |
| `fleet_before_epoch` | Deleted: the node was fixed. |
| `mesh_time_behind` | Deleted. It hid a real error (round-clock.md) behind one of the checker's: applied updates were in the nodes' rounds and deliveries in the testbed's. A delivery is now also recorded under its own time stamp, if that is over a round behind. |
| 503 on a full disk | Excused after a resume too, by accident. Now only for a process that has not answered yet. |

An independent review planted bugs in the new checks and found two holes. A holder that stayed one entry behind for ever
passed as an entry in flight, so the copies must now also be equal again within 3 rounds after the bound
(under the threshold was not enough: the planted bug still passed). And the memory
benchmark took its limit from the product's own constant, so it states the 1,024 itself.

The narrower limits exposed two real failures at once. In seed 8328 a hub served its leaves so late that they stayed
one to three entries behind, with no fault for 16 rounds. In seed 10150 one lost datagram caused a failover, and a fork
of one entry at the probe.

Most such findings began with one lost announcement on a link with no alternative, which only the mid-round hello
repaired. A node whose other neighbours all fetch from it now probes its source when the entry is late. Of 600 rounds
(6 nodes, 2% loss, 3 seeds), those that ended with a holder behind fell from 34 to 16 on a line, from 65 to 19 on a star
and from 3 to 1 on a geometric graph, for at most 1% more bytes. A holder that had missed one entry also trained at once
when the next arrived, two entries behind, although the gap closes in one round trip (seed 20903). It now waits for that. And a hub
served the leaves beyond its fan-out one at a time while their requests backed off, so the fifth waited 0.4 to 0.8 round
beside an idle budget (seeds 4527 and 8328). Those that have waited two turns are now served at once. Neither change
moved `log_protocol.py` on `district` beyond its noise (share counted over 40 rounds, seeds 0 and 1: 0.95 and 0.89
before the second, 0.94 and 0.88 after).

When the log began to count a node's update from the initial weights, the credit check failed (seed 925): the node keeps
its latest such update, and the check had credited its first. It now credits the latest, and cancels the one before.

Seed 4043 was the checker's error. The sequencer's clock stepped back by 3.5 rounds, and it then served entries 9 to 17
to a node that was catching up. By the sender's clock six of them were new, so they spent credit that had expired; the
trace shows one training for each. An entry is now new only if, in testbed time too, nobody trained from it two rounds ago.

## The memory benchmark

With the longer warm-up it still failed: the database's peaks per 1,000 rounds were 162, 192, 196, 184 and 206 KiB. "No
further growth after round 2,100" had been a wrong guess, and so was a leak. Over 20,000 rounds the busiest node's table
of applied updates always has 1,024 rows, and wanders between 65 and 97 KiB as the sequencer role moves; its records
stay at 34 to 38 KiB and its objects at 445 to 454 KiB. A trend test cannot judge that table. It is now held to its limit,
one update per link, stream and retained commit, and the rest of the database has the original warm-up of 2,000 rounds.
The whole process, with four nodes and the simulator, grew by 0.57 MB in those 20,000 rounds, and by 32 kB in the last 5,000.

## Results

All simulated, with 2 to 6 nodes and 1,500 to 24,000 parameters.

| run | commit | result |
| --- | --- | --- |
| `fault_seeds.py --seed-count 3000`, log | f26c76c | 511,087 served rounds, 9,607 crashes at enumerated points, 12,250 branch switches. Three seeds failed, all on the two clock limits above, and pass with those counted. Other limits: `faults_within_bound` in 165 seeds, `empty_disk_and_clock_before_epoch` in 22, `lost_disk_and_wrong_clock` in 8, `mesh_time_behind` in 3. |
| 10,003 seeds from 0, log | bb1d515 | Three failed. 7773: a clock that stepped back before the epoch announced a negative round; fixed. 6449: an isolated node with an empty disk and a clock an hour before the epoch never starts, which is a listed limit that the convergence check does not excuse. 4043: after a backward clock step, the credit check took six old entries served in a catch-up for new ones; the trace shows each contribution once. |
| 10,002 seeds from 0, log | a2c911c | 4043 and 6449 fail as above. Counted as limits: 509 `faults_within_bound`, 80 `empty_disk_and_clock_before_epoch`, 26 `lost_disk_and_wrong_clock`, 7 `mesh_time_behind`, 4 `fleet_before_epoch`. |
| 3,000 seeds from 6,500, log, narrowed limits | ac3657c | No failure. Limits: 111 `fault_within_bound`, 15 `waiting_for_epoch`, 5 `entry_in_flight` (before its last narrowing), 4 `lost_disk_and_wrong_clock`. |
| 10,000 seeds from 0, log | 38a8c08, and again at 6531e15 | No failure in either. Limits in the second: 391 `fault_within_bound`, 41 `waiting_for_epoch`, 30 `lost_disk_and_wrong_clock`, 22 `entry_in_flight`. |
| `fault_seeds.py --first-seed 800 --seed-count 400 --engine gossip` | 12bd619 | No failure. The per-heal reconvergence check fired in 226 seeds (57%, against 6% for the log). |

`memory_growth.py` at 631f31d, 4 nodes and 1,500 parameters; the peak KiB of rounds 1,000 to 2,000 and of rounds 4,000
to 5,000:

| engine, neighbour | largest node's objects | database | whole process |
| --- | --- | --- | --- |
| log, live | 448, 444 | 200, 206 | 218,896, 219,196 |
| log, dead | 447, 441 | 182, 192 | 218,248, 218,460 |
| gossip, live | 92, 91 | 194, 196 | 217,572, 217,608 |
| gossip, dead | 86, 82 | 166, 166 | 217,180, 217,212 |

At 3aaea5c, with the table of applied updates judged apart, it passes. The log's largest node holds 534 and 529 KiB with
a live neighbour and 533 and 531 with a dead one, and the rest of its database is 94 KiB in every period.
