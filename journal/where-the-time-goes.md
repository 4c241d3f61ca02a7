# Where the time goes

The main job at full size: 12,000 real node processes with 0.1M parameters, rounds of 10 s and 32,000 bytes a round. The *archive* is `city-12000.toml`, seed 802, cut to 60 rounds.
The *stream* is `city-12000-streams.toml`, seed 801, whose labels arrive during its 90 rounds, with a partition and a power cut. Each ran once, at 2c9be50f, on 80 virtual machines with 8 AMD EPYC cores.
Links and faults were emulated. Traffic between machines took tunnels, and the host took 5 to 8% of the cores' time. 5M parameters did not run at this size.

    python -m benchmarks.time_profile.trace SCENARIO --output SHARD --hosts A,B,C --host-index I    # on each machine
    python -m benchmarks.time_profile.summary SHARD...

The first command adds timers to each node's entries, jobs, commits and storage thread. Bytes are the emulator's, and latencies the load generator's.

## The table

| | archive | stream |
| --- | --- | --- |
| **Time to the target** | **290 s** | **not reached in 900 s**: 74% of the gap, against 90% |
| Least time for the same work | 131 s | 342 s for those 900 s |
| - its bytes at the budget's rate, spread evenly; on the busiest node | 131 s; 253 s | 342 s; 702 s |
| - its CPU time on the 640 cores; on the busiest node's own core | 103 s; 67 s | 278 s; 108 s |
| - its bytes at the uplinks' rates, on the mean node; on the busiest | 6 s; 28 s | 17 s; 71 s |
| **Phases: when half, 90% and the last had finished** | | |
| A node has its first model, from round 0 | 0.3, 0.7, 9.1 s | 0.4, 0.6, 1.5 s |
| A holder has a round's entry, from that round's start | 3.7, 5.9, 31 s | 3.6, 6.6, 64 s |
| A node has trained and committed, from that round's start | 4.5, 7.0, 18 s | 4.6, 7.6, 40 s |
| A restarted node has committed | 0.5, 1.8, 6.4 s | 0.4, 0.9, 5.9 s |
| A cut-off node follows the majority's logs, from the heal | | 17, 77, 128 s |
| A scored node has reached its own target | half at 400 s; 72% by 600 s | 13% by 900 s |
| **Predictions: the median, and the slowest 1% from** | | |
| Rooftops, at 1 a second | 1.8, 35 ms | 1.5, 32 ms |
| Roadside units, at 1 in 50 s, by area | 10 to 14, 103 to 146 ms | 8 to 9, 70 to 91 ms |
| **The nodes' time until the target or the end** | | |
| Computing the round's job | 1.0% | 0.9% |
| In that job, but off the CPU | 1.2% | 0.9% |
| Committing to the disk | 0.4% | 0.3% |
| Waiting for a core of the shared machine | 4.6% | 4.3% |
| Waiting for the round's entries | 38% | 41% |
| Waiting for the next round | 55% | 52% |
| Beside those: sending; all CPU of the process | 2.2%; 1.8% | 1.8%; 1.6% |
| Busy cores: the least, the median and the greatest machine | 29, 46, 81% | 26, 41, 72% |

**The least time** is the greatest of the resources' times for the bytes and the CPU that the run used, if no node ever waited. It limits this algorithm, and not the task: one that needs fewer steps could be faster.
The budget's rate is 3,200 bytes a second, which the operator sets; the links could carry twenty times as much.

**A node's own target** is its `central` score minus a tenth of the fleet's gap. Of the 200 scored nodes, under 90% reach that, so the shares of time cover the whole fleet until the fleet's target.

## Why the last ones were last

These compare the slowest tenth of each phase with the others, in the archive unless stated.

| phase | cause | evidence |
| --- | --- | --- |
| First model | A slower machine | Equal jobs took 1.20 times the CPU there, and its cores were 56% busy against 44%. |
| Entry | Waiting for others | 63 hops from the sequencer against 42. Their machines were no busier. The slowest 1% take over 8.8 s, probably behind failed links. |
| Commit | Waiting for the entry, then for a core | The job was due after 5.7 s against 3.7, waited 1.6 s for a core against 0.3, and ran for 0.5 s against 0.2. |
| Restart | More work | 582 initial labels against 67. |
| Heal, in the stream | Distance, in part | 47 hops against 40, on equal machines. We did not time the snapshots' transfers. |
| Own target | Not a machine | They have fewer sensors and labels: 1.5 and 82, against 1.9 and 187. |

## What stands in the way

The nodes wait for over 97% of their time, and send at about 40% of the budget. So the gain is in how they coordinate, and none is in faster jobs or disks.

1. **The movement limit.** From its 17th entry on, a city's served encoder moves by at most 0.02 in each entry, where the schedule plans 0.05 to 0.15. Without the limit, the archive took 250 s, and its copies disagreed by up to 0.14.
   In the stream, the gap to the training weights grows to 1.2, and each snapshot discards it. Release 0.5.0 had no limit, and reached the stream's target in 750 s with another seed. The limit [first stopped the city's learning altogether](bugs/city-stops-learning.md).
2. **One step in each round.** The archive needs 28 steps, and each waits for a round of 10 s. An entry alone takes 5.9 s to reach 90% of the holders, over about 44 hops, so shorter rounds need shallower trees.
3. **Few holders count.** In the three runs of 0c5019ad, most steps had 300 to 1,500 of the 3,300 to 6,300 holders; the others' sums could not return within the round. We did not measure what more would gain.
4. **The busiest relay.** It sends at 87% of its budget, so larger or more frequent entries need more even trees.
5. **A heal stalls the whole city.** From round 65 of the stream on, the logs skipped rounds, as they do for a congested relay, and kept electing sequencers. Two of them gained 11 and 13 entries in 25 rounds, and the share of the gap stayed at 74 to 75%.

The archive takes 2.2 times its least time. We changed only the first of these, as a bug.
