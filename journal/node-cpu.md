# A node's CPU time in the large city

## Problem

With 5M parameters, a node's round took 0.69 CPU seconds ([density](testbed-density.md)), so a machine of 8 cores could not hold 100 nodes. Every step also waits for its members' update jobs.

## Method

One shard of real processes, with the groups of `city-12000-streams-large.toml`: 1 rooftop and 35 roadside units on four cores, seed 1. Probes around the main methods read each thread's CPU time.
The cohort had 3 members, which is a fifth of the holders, where the real city has a twentieth. The machine's load was 1.3 to 2 times its cores. Each figure is one run, and includes the probes.

## Results

| ms for a node's round | rounds 1 to 5 | 6 to 15 | 16 to 25 | 26 to 35 |
| --- | --- | --- | --- | --- |
| 799110e2 | 357 | 547 | 640 | 670 |
| - its steps on the shared encoders | 96 | 132 | 139 | 138 |
| - its `local` | 27 | 144 | 214 | 237 |
| With the first three changes below | 292 | 413 | 422 | 449 |
| - its steps on the shared encoders | 40 | 51 | 60 | 61 |
| - its `local` | 21 | 99 | 93 | 81 |

| change | its own effect |
| --- | --- |
| Only the encoders whose update is used take steps. The fusion learns from forward passes. | About 80 ms. A node with stepped weights still takes all steps, so small models are unchanged, bit for bit. |
| A `local` that replaces one encoder moves only that one. | 45 ms in rounds 6 to 15. Twenty nodes scored 55.8 against 56.1. |
| No trial of `local` under 150 samples. | About 100 ms from round 16 on. |
| No idle `local` under 150 samples beside a full cohort. | The remaining 80 ms from round 26 on, a burst of 0.4 s on all nodes in one round, and about 50 MB for each sensor. |
| A fixed encoder runs once in a series on one batch. | Nearly half of the forward passes of a member with two sensors. Not timed. |
| A job that waits for a core changes to the short queue when a member's entry arrives, and optional fits then yield. | Not measured: four cores have no such queue. |

With the first four, 54 nodes ran all 80 rounds on three cores, with two areas, buses, the partition, a power cut and restarts (seed 5). No process failed.

| rounds | 1 to 10 | 11 to 20 | 21 to 40 | 41 to 60 | 61 to 80 |
| --- | --- | --- | --- | --- | --- |
| CPU, ms | 331 | 417 | 350 | 400 | 367 |
| PSS, MiB | 141 | 202 | 235 | 238 | 247 |
| MB written | 2.8 | 3.3 | 0.7 | 0.9 | 0.8 |

**The aim of 0.3 s is missed, and the memory did not fall.** Of the 0.37 s, the event loop has 0.09, replay 0.05 to 0.14, the members' and the fusion's steps 0.05, and the heads 0.04. A node's directory ended at 54 MB.

## Does a small node lose by having no trial?

A node joins a neighbour with 1,000 or 3,000 labels of another site, and is scored 7 rounds later. Its updates are dropped, as if a fleet outweighed them. Simulated, seeds 1 to 3.

| samples | encoder | with the trial | without |
| --- | --- | --- | --- |
| 120 to 195 | 4 hidden units, and the default; two kinds of readings | `shared` in every run that ended, about 20 | the same scores |
| 300 | 4 hidden units | 79, 69, 71 | 39, 37, 42 |
| 300 | the default | 39, 39 | the same |

So the trial matters from somewhere between 195 and 300 samples, and the limit is 150. The ten scored rows that it had required included recent arrivals, which a node with 40 labels has.

## What stays, and why

Position readings have no privacy budget under 64 rows, so their log cannot step until the first rooftops have that many. Its holders train `local` meanwhile, for about 12 rounds, and write its 4 MB in each.
That is most of the writes and the peak of the CPU time. It gains 2.7 points on the same twenty nodes (53.4 to 56.1), so it stays.

## A restart

At full size, a rooftop answered 1.5 rounds after its restart, with about 50 entries in each of four logs. The first job and the stored model each replayed them, and each replay encoded every restore point again.

| one replay of a rooftop's 232 stored entries, on one core | CPU seconds |
| --- | --- |
| Before: 1.6 for restore points, 0.5 for digests, 1.9 for the passes over the weights and 1.5 for the steps, under a profiler | 5.2 |
| No restore points, only the last digest, and entries in place, in blocks of 128 kB | 2.1 |

The weights have the same bits. Both users now share that replay, so the stored model can serve after 0.4 rounds. A real node on that disk, without peers, was ready 3.4 s after its boot in place of 10.7 (one run each, rounds of 5.6 s).
The time still grows with the entries since the last snapshot. Storing the weights would avoid that, for 5 MB a sensor in each such write.

## What failed

- **Steps on the factors of the gradients.** A wide MLP's series can be kept as `W + sum c_t G_t^T A_t`, which needs no pass over the weight vector. It gave the same delta to 1e-5.
  An update job with 30 and 100 rows took 72 and 166 ms in place of 90 and 208, and with 400 rows 705 in place of 502. We had expected a factor of 2.5: products with 32 rows are bound by reading the matrix. Not kept.
- **Applying an entry in blocks of 128 kB,** bit for bit: 15.1 ms in place of 17.6 for 1.3M weights. About 5 ms of either are page faults after `malloc_trim`. It pays only for several entries in place, as above.

## Next steps

1. Memory: a holder keeps about ten vectors for each sensor. Two or three are deltas that old job results hold, and up to four belong to a `local` that no longer serves.
2. A restore point costs 70 ms to encode and 30 to decode for each vote, on every holder. The served weights replay each entry a second time.
3. The event loop has no hot spot.
4. A rooftop's round takes 1.4 to 2.2 s at full size. It has not been profiled alone.
