# One node under a radio's loop

## Problem

At 139a2c3a a node stored 52 to 76 labels a second, and gave 640 to 1,010 answers with advice. Each feedback had its own connection to the trainer, conversion, transaction and
append to the buffer. Advice was computed for each request after the shared forward pass.

## Method

`python -m benchmarks.node_limits --seconds 40` on two cores of a virtual Xeon. **The client and the neighbour shared those two cores,** where the client takes about a quarter of one, and the rest of the machine was overloaded.
So rates are low, latencies are high, and equal runs differ by a fifth. Each figure is one run, and the two versions did not alternate. The baseline's figures are near those from an EPYC with a core for the client.
Seed 1 served for tuning. A second figure is seed 12, beside a test suite on the same cores. The store is full, with 12,000 samples of 3.1 kB.

| seed 11 | 139a2c3a | now | target |
| --- | --- | --- | --- |
| Feedback a second, of 1,000 on 32 connections; late rounds of 4 | 60; 3 | 671; 0, and 667; 2 | 1,000; 0 |
| The same on 128 connections | not run | 1,000; 0, and 821; 3 | |
| Of 500, and of 200, on 32 connections | not run | all; 0, at a median of 62 and 37 ms | |
| `advise_beams` a second, of 5,000 | 1,030 | 5,000, and 4,577 | 5,000 |
| Its p50 and p99, ms | saturated | 8.3 and 29, and saturated; 3.1 and 13 at 2,500 a second | a p99 of 5 |
| GB a day at 10 labels a second | 69 | 61 | 8 |
| MiB at 10 and 100 frames a second | 1,093; 1,235 | 1,030; 1,254 | 1,024 |
| Frames stored a second, of 100 | 34 | 68 | |
| Gap after a kill of the supervisor, s | 12.1 | 11.1 | 2 |

The rows from the advice down precede the last change of the pause, below. At 1,000 labels a second the node takes 1,030 to 1,080 MiB. The benchmark checks that the newest acknowledged ids are stored. It does not check the answers.

## Limits

| work | cost here | limit on one core |
| --- | --- | --- |
| A forward pass with the kernel heads, and the socket's write | 50 and 25 µs a request | 13,000 answers a second; it is now 6,500 |
| Converting and storing | 3.2 ms a group and 0.2 ms a row | 3,300 labels a second in groups of 32, without a job |
| Two syncs | 3 to 9 ms a group on this busy disk | |

A connection has one request at a time, so 32 of them need a cycle of 32 ms for 1,000 a second. A write of 24 rows takes 23 ms beside the job, and the clients need the rest to return.
That latency is the limit with 32 connections, and CPU is with 128: the server takes 7.3 s of a round, and the trainer 8.3.

## Feedback

Each row adds one change. All have seed 1 and 32 connections, except the last two, which have seed 11.

| change | a second |
| --- | --- |
| Groups, merged batches in the job, and batched advice | 268 |
| One ridge problem in place of 32 if a row has no target at all, and cheaper advice | 435 |
| A few statements for a group, in place of about ten for each row | 453, and 419 under a trace |
| One connection for all groups, a pause of a quarter of each write, one test of dtypes, and a smaller search for scenes | 499 |
| The storage thread and the event loop keep the normal priority | 682; 580 on seed 11 |
| The pause lasts until the clients have returned, up to twice the write | 671, and no late round in place of 3 |

- The server forms the groups, since it has the readings, and the trainer's route then converts one larger request. A refused group is halved, so no error needs to be attributed to a row.
- **Wrong guess:** the wait for the GIL after each statement would explain a group's 36 ms. Fewer statements gained nothing by themselves, because the thread also waited for a core at the job's priority.
- **Wrong guess:** groups that form by themselves leave the job enough time. With a pause of a quarter of each write, the storage thread was busy at any rate, and 500 labels a second made 4 of 4 rounds late. With the longer pause, none was.
- A least interval of 3 ms between batches of predictions cut the server's CPU from 7.8 to 5.9 s a round, and stored no more. It was not kept.
- Readings of variable length share a group only if their lengths are equal.

## Advice

| change | server CPU for each request at 5,000 a second, µs |
| --- | --- |
| 139a2c3a | 985 |
| One pass for the requests of an iteration, and outliers first compared with 48 samples | 232 |
| Rows with an id or advice share their decoding and their response's JSON | 152 |

The 48 samples alone cut the test for outliers from 467 to 276 µs for one row, and from 1,009 to 359 for eight. The result is the same, since a row that none of them matches is compared with all.
A batch still has a fixed cost of about 0.5 ms in NumPy calls, so the server takes most of a core from 1,000 requests a second. A C kernel for the advice would remove that.

## The job still grows with the rate

With a full buffer and partial sweeps, a job took 3.4 s of CPU at 10 labels a second, while few of its rows were partial, and 10 s at 1,000. It now takes 4.5 to 5.5 s at 1,000.

| part, at 1,000 a second | before, s | now |
| --- | --- | --- |
| Local steps | 2.7 | about 0.6, estimated |
| The search for scenes | 1.8 | 0.85 |
| Selecting the buffer's rows, and adding them | 2.0 | 1.9 |
| The sheaf's counts of scenes | 0.8 | 0.8 |

Only the third is proportional to the rate. The searches reach their full cost once a sixteenth of the rows is new in each round. Searching less often was rejected: static frames would meanwhile train without a budget.

## Writes

The store alone, full, with one label of 3.1 kB in each transaction:

| change | kB a label |
| --- | --- |
| 139a2c3a | 57.2 |
| Evict before inserting, so that the freed pages are not written as zeros | 52.9 |
| Size the write-ahead log by the rows written, and not by the store's growth | 43.8 |
| Evict 200 kB at a time (not kept: it costs batches of ten 19.4 in place of 18.3, and evicts more than the limit asks) | 37.0 |

The target is 9.3 kB a label, with the heads. A transaction changes 15 pages of 2 kB and syncs two files, so no tuning of SQLite reaches it. That leaves 23 of the 61 GB for heads and saved models.

## The restart

One restart took 14.7 s: 1.4 to import the supervisor, 5.3 to import the trainer, 3.3 to open the store and load the samples, and 4.7 for the first job, whose commit precedes any answer. Nothing was changed.
Importing PyTorch alone exceeds 2 s, so the new server must get the old model's programs. Three ways were considered, and not built:

- A file in the data directory would be written in every round, which adds to the writes above.
- A file in `/dev/shm` would outlast a killed node with the sketches of its samples, outside the directory that a deletion or a wipe erases.
- A server that outlives its supervisor would be killed by systemd and by containers anyway.

## With the value log and a client of its own

`python -m benchmarks.node_limits --baseline-python OLD`, seeds 51 to 53, alternating, on an EPYC whose host has other tenants. The node has two cores, and the client and the neighbour two others.

| | 139a2c3a | 7b1c28f7 |
| --- | --- | --- |
| Feedback a second, of 1,000 on 32 connections; late rounds of 5 | 83 to 85; 4 to 5 | 1,000; 0 |
| Its median latency, ms | 1,370 | 32 to 60 |
| CPU seconds of a round's job at that load; at 10 a second | 10.8 to 11.1; 5.0 to 6.9 | 3.1 to 3.3; 1.9 |
| `advise_beams` a second, of 5,000 | 1,221 to 1,408 | 5,000 |
| Its p50; its p99, ms | saturated | 1.0 to 1.1; 4.3, 11.8 and 12.4 |

| change | its own gain |
| --- | --- |
| [The value log](node-writes.md#samples) | The median feedback from 42 to 63 ms to 39 to 43, and 0.4 s of the trainer's round |
| [A sweep is one output](node-writes.md#heads) | The trainer's round from 7.2 to about 5.5 s |
| One screen for the outliers of all sensors | From 125 to 59 µs for five rows; the p50 of advice by 0.6 ms |
| `rsqrt` in the C executor | Four steps in Python fewer for each pass. They had a tenth of a saturated server's profile. |

With `rsqrt`, on three local cores, the p50 was 0.4 and 0.5 ms and the p99 5.4 and 7.9 (seeds 71 and 72).

Two changes are of the benchmark. Its client now polls above 1,000 requests a second, since its timer added 1 ms to the p50. Its warm-up is 30 s in place of 10: in a new fleet's second round the job starts at 0.7 of the round,
and at 1,000 labels a second that round was late in 8 of 9 runs. A job that waits as long for an entry would be late at any age.

**The p99 follows the host.** A saturated server takes 83 µs a request, and a batch about 0.5 ms besides. In the slow periods it never waited for a core, and its work itself took up to twice as long, often while a job ran on the other core.
**The job is bounded, but not constant.** At 1,000 a second, adding and selecting 18,000 rows takes 1.2 s, and both searches for scenes run in every round, for 1 s.

## An hour with faults

`python -m benchmarks.node_limits.soak --seed 31`, at 7aefb1e0: 100 predictions and labels a second for an hour, on a private ext4 volume. A power cut shuts that file system down without flushing its journal.
**No cgroup enforced the 1 GiB.** A monitor summed the processes' memory every 0.2 s, and would have killed the trainer above it, so it can miss a shorter peak.

| | result |
| --- | --- |
| Faults | 12 power cuts, and 6 kills each of the trainer, the server and the supervisor |
| Acknowledged labels; missing or wrong after their minute | 337,717; 0 |
| Peak memory; kills for memory | 910 MiB; 0 |
| Median MiB in the 1st, 10th, 20th and 30th minute without a fault | 569, 733, 773, 842 |
| Late rounds in that half hour | 9 of 180, most while other benchmarks started on its cores |

**The memory was not level.** The peak still grew by about 2 MiB a minute at the end, from [a fragmented heap](memory.md#a-stream-of-labels). The run precedes the compaction and the later changes of the memory plan.

## The release candidate

Each case of `python -m benchmarks.node_limits --seconds 40 --round-count 8 --data-directory DIR` had four cores of an idle AMD EPYC, and the cases ran side by side. The two commits alternated, with seeds 61 to 63.

| | 139a2c3a | 2078cd69 | target |
| --- | --- | --- | --- |
| Feedback a second, of 1,000; late rounds of 4 | 84 to 88; 3 | 999 to 1,000; 0 | 1,000; 0 |
| Its median latency, ms | 1,360 | 51 to 143 | |
| CPU seconds of a round's job at that load; at 10 a second | 11.2 to 11.3; 5.3 to 6.7 | 3.4 to 3.7; 2.1 to 3.1 | equal |
| Peak MiB at that load | 955 to 982 | 789 to 825 | |
| `advise_beams` a second, of 5,000 | 1,265 to 1,421 | 5,000 | 5,000 |
| Its p50; its p99, ms | saturated | 0.9 to 1.0; 4.1 to 4.6 | a p99 of 5 |
| MiB at 10; at 100 frames a second | 1,032 to 1,067; 1,229 to 1,246 | 642 to 654; 923 to 974 | 1,024 |
| Frames stored a second, of 100 | 68 to 76 | 64 to 77 | |
| ResNet-18: peak MiB, without 130 of libraries | 1,445 to 1,918 | 850 to 878 | 1,024 |
| Its p50 for one frame, ms; in plain passes | 85 to 94; 1.10 to 1.14 | 93 to 106; 1.21 to 1.26 | 1.2 passes |
| Its longest time without a commit, rounds | 1.7 to 2.9 | 1.1 to 1.2 | 1 |
| Gap after a kill of the supervisor, s | 8.4 to 11.3 | 1.0 to 1.2 | 2 |

The two long cases ran once on busy cores, a few commits before the candidate. `writes` gave 9.05 GB a day, against 63 to 68 earlier. `wipe` gave 13.5 rounds; at idle priority it gave 33, and 134 for 139a2c3a.
The synced watermark and the mapped arrays came between this table and the last. The median feedback has risen from 32 to 60 ms, and no run separated the two.

Triton ran in the same three runs, with the node's own programs on the node's cores. [Serving](../docs/reference/serving.md#performance) has that table.

## The candidate's soak

`unshare --mount python -m benchmarks.node_limits.soak --seed 32` ran at 2078cd69. The client and the neighbour shared the node's two cores.
**No cgroup enforced the limit.** The machine's processes are in a memory cgroup that is not the project's, and we made none in or beside it. The monitor now adds the kernel's peak RSS since its last sample, so it misses no short peak of a surviving process.

| the first 38 minutes | result |
| --- | --- |
| Faults | 8 power cuts, and 4 kills each of the trainer, the server and the supervisor |
| Acknowledged labels; missing or wrong after their minute | 216,645; 0 |
| Peak MiB | 813 |
| Median MiB in the 1st to 4th, 5th to 8th and 9th to 18th minute without a fault | 524 to 539, 576 to 584, 619 to 655 |
| Peak MiB of a minute, from the 6th of those on | 745 to 788, without a trend |
| Late rounds in those 18 minutes | 3, while a test suite ran on its cores by mistake |

**The hour did not finish.** All of the run's processes ended in minute 39 without an error in their logs, probably because the shell that had started them ended. It was not repeated.

Two earlier attempts lost no label, and ended in the benchmark itself:

- In minute 16, the volume stayed shut down after a power cut. A mount namespace that has copied the mount has that effect, as we then reproduced, and other programs were creating such namespaces. The soak now has its own.
- In minute 6, the monitor failed on the status of an ending process.

## Next steps

1. Read and answer a batch in native code. Python and NumPy are still over half of a request's time.
2. Update the scenes for the new rows only.
3. Find whether the CPU or the limit on waiting samples bounds the stored frames, and why ResNet-18's answers have become slower.
