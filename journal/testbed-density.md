# A testbed for 12,000 nodes with 5M parameters

## Problem

The [first run at full size](full-size.md#the-baseline) measured the testbed as much as the fleet. Its scorers took 2.3 of each machine's 8 cores and 7 GB, and scored later models than they reported.
The references of the 5M model were too slow to train, and no city was small enough for daily work.

All figures here are from one run each, with seed 1, on a machine whose load was two to three times its cores. Its CPU seconds are therefore high, and vary by about a tenth.

## The scorers

The cost had three causes. A shard had a scorer for each 70M parameters, which is eight for 100 nodes, although only about two of those nodes are scored; each scorer replayed every log for itself.
A node that served a private encoder had its log replayed from the snapshot, with no cache. And the backlog of whole checkpoints stayed in memory. Once that was full, the scorer read the next checkpoints late.

| option | verdict |
| --- | --- |
| Record each commit inside the node | Exact, but its writes and CPU would count as the node's. |
| Hold a read transaction on every database from the round's end | Still wrong if the reader is late, and it blocks the nodes' WAL checkpoints. |
| Score everything after the run | A run that is stopped would have no scores, and each host would stay idle meanwhile. |
| **Copy on time, make a commit wait for a due copy, and score from temporary files** | Chosen. A late copy costs a commit some time, and after half a round that one score. It never gives a later model. |

The copy of a node that is only probed omits its private encoders, and equal log records are stored once. A shard now has as many scorers as its scored nodes need.

With 100 nodes of 5M parameters, 3 of them scored and all probed in every fifth round, the copier and the scorer together take **0.16 core and 0.75 GB**. No checkpoint was late in any of four such runs, some on saturated cores.
The old scorers were not rerun on this machine.

The heal bounds of the full-size scenario took about 135 CPU seconds in each scorer, after the run had started, which probably explains the nearly equal scores of rounds 1 to 12.
They now take about 40, with connected components in place of repeated sweeps, and are computed once, before the epoch is chosen.

## A node's memory and CPU

The test is one shard of 4 rooftops and 96 roadside units of the centre, from `city-12000-streams-large.toml`, on 3 cores at `--speed` 0.25 or 0.3. That gives a round about the core-seconds of a real host.
To resemble a large fleet, it scored 3 nodes and probed in every fifth round, and the last run had a cohort of 6.

| change | its own effect |
| --- | --- |
| `malloc_trim` after each commit | 184 to 128 MiB a node, as the mean of 20 rounds, and 238 to 170 at the last. CPU rose from 0.54 to 0.57 s a round, which is within the noise. |
| A zlib window of 15 bits for the Huffman codes, in place of 9 | 76 to 15 ms for a million values. That coding had been 9 to 11% of a node's CPU, and is now 2%. |
| The local steps' momentum in blocks of 128 kB | 3.7 to 2.6 ms a call, bit for bit; about 3% of a node's CPU. |
| One update a round in a trial of `local`, on a machine whose nodes wait for cores | From entry 16 on, a round had cost about 1.0 s in place of 0.5, which saturated the cores. It now rises by about 0.15 s, for longer. Those runs differ in their protocol too. |
| A queue of their own for the jobs that a sequencer waits for | Not measured alone. With it, an update job took 1.1 s in the median, of a round of 33 s; without it, with more members and on fuller cores, 9.1 s. |

A node with two sensors keeps about 65 MB of weight vectors. Most of the rest was freed heap, which the allocator is told to keep during a job.
The small zlib window was meant to save time on small inputs, and saves none there: zlib slides its hash table even when it uses no matches.

**A node's round did not get cheaper overall.** At a7a45977, with all of the above, the cohort and scheduled activation, it took 0.69 s and 153 MiB over 32 rounds, and wrote 2.1 MB. One job in 3,200 was late.

| share of the sampled stacks, rounds 26 to 28 | |
| --- | --- |
| `local`, in its trial | 30% |
| The local steps on the shared encoders, which non-members take too | 17% |
| The event loop | 22%, of which 17% is outside Python and may be idle |
| Replay: applying entries; encoding snapshots | 6%; 4% |
| Fitting heads, `local`'s included | 7% |

One shard of the real scenario also ran for 9 rounds, as host 20 of 120 with the others silent. It started and scored without an error. Its nodes form islands, so its load is not typical.

## The references

A step of the 5M `central` takes about 220 ms: 120 in matrix products, 37 in AdamW and 55 in Python. Its 8,000 steps are the half hour. A `local` takes 8 s, and there are 200 in each of five rounds.

- The four encoders' passes and optimizers are independent, so a large `central` now gives each a thread. Unlike [threads inside BLAS](references.md#time), that leaves the weights bit-identical for any core count.
  We expect about 95 ms a step on four idle cores; none were idle, so that is not measured.
- The samples are rendered on all cores. One would take about 6 minutes.
- AdamW in cache-sized blocks is bit-identical too. Its gain was within the noise.
- A GPU option was not built. The 55 ms of Python remain there, and the `local` runs are nearly half of the CPU time, so it would at best halve the expected 20 minutes.
- bfloat16 products would be much faster on some CPUs, but would change a frozen reference.

The cache's key includes all of `model/`, so almost any day's work empties it. `sheafmesh references --output` therefore writes a file that is tied only to the scenario and the seed.
That could flatter a mesh whose heads have improved since, so the report says when the code differs.

## The daily city

`city-2000-streams.toml` is a sixth of the stream city. Every sensor has over 500 holders, so a cohort of 200 is a sample. Its references at round 30 are 55.1 and 86.0, where the real city has 55.9 and 85.4. They take 2,000 core-seconds.

| hops from the centre's nodes, and links whose loss splits the mesh | median | 90% | greatest | such links for each node |
| --- | --- | --- | --- | --- |
| 12,000 nodes | 38 | 56 | 85 | 0.03 |
| 2,400 in squares | 21 | 33 | 56 | 0.03 |
| The same at a mean degree of 4.5 | 32 | 49 | 79 | 0.10 |
| **2,000 in corridors of 8 to 1**, three seeds | 25 to 33 | 39 to 57 | 63 to 89 | 0.03 |

A lower degree gives the depth, but makes the mesh three times as fragile. Corridors keep the degree. They do have fewer parallel routes, so their trunk relays are busier.

## The simulator's speed

A quarter of the daily city took 0.15 core-seconds for a node's round, so the whole takes about 9,000. The profile is flat: 59% is the nodes' jobs, in which the largest item is the kernel heads' tuning with 15%; 12% is the observer, 9% receiving datagrams, and 4% garbage collection.

The larger loss is that each window waits for its slowest worker. We recorded each event's CPU time for three rounds, and replayed that trace for 2,000 nodes:

| share of the cores' time that is used | 1 worker a core | 2 | 4 |
| --- | --- | --- | --- |
| 4 cores | 0.84 | 0.99 | 1.00 |
| 32 cores | 0.44 | 0.60 | 0.72 |

So the default is now two workers a core; more would load the coordinator, which that replay leaves out. By these figures the daily city takes about 8 minutes on 32 cores, in place of 11. **Neither has been timed.**
On three shared cores, four rounds of 159 nodes took 54, 53 and 50 s with six workers. With three they took 50 s once, and twice exceeded a limit of 70 s. That shows no loss, but is too noisy to show the gain.

Assigning nodes to workers by position, so that a flood's jobs spread evenly, gained at most 0.04. Running jobs in a worker's idle time would make results depend on the worker count.

## Next steps

1. Train the full-size references once, and time the daily city on 32 idle cores with one and two workers a core.
2. Continue with [a node's CPU time](node-cpu.md#next-steps), which has since fallen to 0.37 s.
3. While a log has too little evidence, as position's has in the first rounds, each holder trains `local` and writes its 4 MB in every round. That is probably most of the disk writes.
