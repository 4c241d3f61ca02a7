# Release 0.5.0 on many machines

## Questions

1. Do 1,000 real nodes with 5M parameters reach the target by round 30, and heal to the end after a partition and a power loss?
2. Do 12,000 do so while their labels arrive?

One machine cannot answer either. The first needs over 220 GiB, and the second about 700 GiB and 300 cores. The [protocol simulator](round.md)
has no training, so it gives no accuracy. We run the first on 25 machines with 8 cores, which its memory requires, and one more trains the references.
Its costs then size the second.

## The first run of 1,000

At 5c5fd2d4, seed 501, it missed the target: 69.0, 75.2, 80.4 and 81.7 points at rounds 5, 10, 20 and 25, where the target is about 84.7.
It did not answer the question of the heal, because of a fault of the testbed. Each machine's one scorer replayed every node's whole log in every round, fell behind
from round 28, and then read later checkpoints than were due. It now applies each entry once, and large models get more scorers.

We suspected the optimizer, but `benchmarks/lockstep.py` gave the same curve as release 0.4.0. The cause was the new round, which shrank entries until the sums
were punctual. Nodes used 16% of their budget. `large-model-district` in lockstep, seed 1:

| factor bytes | lost contributions | points at rounds 5 and 10 |
| --- | --- | --- |
| 1,095 | 15% | 65.2, 71.7 |
| 2,970 | 15% | 72.3, 78.4 |
| 5,000 | 15% | 75.4, 79.7; release 0.4.0 has 75.5, 80.0 |
| 8,200 | 50% | 74.6, 79.3 |

So rank is worth more than punctuality, and the fraction of contributions on time was the wrong figure to tune. After the heal, all four logs also changed their sequencer
every 5 rounds. We repeat the run with both fixed, beside the second question on 80 machines, which leaves each about twice the mean load in cores.

## The answers

Both ran with seed 501 and real 10 s rounds, on f500ab26 with the three changes that became d6468f9e to db9d6001. The references are those of 5c5fd2d4.
The nodes, sockets and disks were real. The testbed emulated the links, the partition and the power cut, which kills a node and zeroes its unsynced pages.
Traffic between machines took tunnels, and their processors may differ by a factor of 2.

| | 1,000 nodes, 5M, an archive | 12,000 nodes, 0.1M, arriving labels |
| --- | --- | --- |
| gap closed at rounds 10, 20, 30, 60 | 75, 89, 94, 97% | 60, 77, 79, 88% |
| rounds to the target | 22 | 75 |
| rounds to agree after the partition | 6, with no snapshot | 12 |
| violations of the ten checkers | 0 | 0 |
| elections; handovers | 29; 7, from 92; 52 | 544; 8 |
| CPU seconds per node and round; PSS | 0.38; 225 MiB | 0.16; 47 MiB |

The power cut fell inside the partition, so its heal was not judged by itself. All copies agreed 13 and 19 rounds after it.

**12,000 nodes miss their target of 30 rounds.** They gain 2 points a round until round 11, and then under half a point. In rounds 24 to 31, about 500 radar holders reached an entry, of at least 5,370,
where the simulator counts 0.3. The mean path took 0.17 to 0.20 of a round. A central machine's 150 nodes saturated its cores for 3 to 5 s of each round, which the simulator omits, so the testbed
causes part of that. Smaller stream fleets [stall at about the same share of the gap](streams.md), so punctuality may not be the limit. We did not separate these causes.

## Two more questions

3. Does the first answer hold on seeds that did not lead to its fix? Seeds 502 and 503 run for 30 rounds, on 20 machines each.
4. Do 12,000 nodes with an archive reach the target by round 14, or at least by 0.3.0's round 18? Seed 502 runs for 25 rounds.

All three ran at f01d2cca, with that commit's references. These are the three runs of `city-1000-large-model.toml`:

| seed, rounds | mesh | local | central | rounds to target | rounds to agree after the partition | CPU seconds per node and round | PSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 501, 110 | 87.5 | 63.9 | 88.3 | 22 | 6 | 0.38 | 225 |
| 502, 30, without faults | 85.0 | 63.0 | 86.8 | 24 | | 0.45 | 180 |
| 503, 30, without faults | 84.4 | 62.0 | 86.1 | 25 | | 0.46 | 180 |

- **The third holds:** 24 and 25 rounds, with no violation.
- **The fourth takes 16 rounds,** with 88% of the gap at round 14. At 4b0eef4 it took 18, with seed 201, at `--speed 0.7` on 48 machines, and 0.098 CPU seconds per node and round; now 0.17.
  One rooftop's request in round 1 failed the `availability` check. That node logged one 503 at about the time of its first commit. We did not trace it further.

The references of a 5M fleet take 30 minutes, five times as long as its run, since `central` trains on one core. All runs together took 570 core-hours.

## After the changes to relays and local steps

Busy relays now send less optional traffic, and the local steps of an MLP add input noise. Both were measured only on small fleets.

5. Do 12,000 nodes with an archive now reach the target by round 14? Seed 701 runs for 25 rounds on 80 machines.
6. Do 1,000 nodes with 5M parameters still score 85.0 at round 30? Seed 502 runs again on 20 of them.

Both ran at 48ebe7ee, and took 170 core-hours. The input noise has [since been removed](rounds-to-target.md#district-the-output-sides-noise-and-sensor-noise).

- **The fifth is missed:** 18 rounds, with 86% of the gap at round 14. The seed differs from the fourth's, so that shows neither a gain nor a loss. Copies disagreed by 0.062 at round 25.
  Five rooftops, which have the most labels and sensors, failed `availability` eight times: six requests in rounds 1 and 2, and two late commits in rounds 4 and 5. We did not keep their logs.
  A machine's 150 nodes all start at once, which may be the cause.
- **The sixth holds:** 85.4 points, with no violation. We did not train its references again.

## Not run

- 12,000 nodes with 5M parameters, which need about 2,500 GiB.
- A partition long enough to need 5M snapshots. [The simulator](streaming-transfer.md) has that heal.
- A cut of the real network, or a real loss of power.
