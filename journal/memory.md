# Memory with a large encoder

## Problem

A node may use 1 GiB. Two rounds of small changes took a lone node with ResNet-18 from 1,379 to 1,199 MiB of PSS, and a stream of 100 frames a second to 1,214 MiB while it stored only 11.
With a peer, that node reached **2,169 MiB** by round 20, because it also trained `local` and froze a model.

Figures are the anonymous and shared memory of the three processes, which a kernel cannot reclaim. Mapped libraries add 130 MiB. Each is one run on a busy virtual AMD EPYC, with rounds of 10 s and frames of 224 x 224.

## Where it went

A weight vector of ResNet-18 has 43 MiB. `memray` attributed the peak, and `mallinfo2` gave the free heap.

| part, in MiB | before | the least that the work needs | now |
| --- | --- | --- | --- |
| Imports, supervisor and server | 250 | 250 | 250 |
| Pretrained weights | 84 | 43 | 43 |
| The log | 300, and 130 more during an entry | 43 to train from, and 43 to 86 to serve and to fit | 100 to 190 |
| Steps and error feedback | 430 | 130 | 130 |
| Modules' parameters | 215 | 86 | 86 |
| Records and weights of `local` and a frozen model | 260 | 0 | 0 |
| Activations | 100 to 200 | 50 | 100 |
| Free heap | 300 to 670 | 0 | not measured |

The last two columns are counted from the code.

## Changes

| change | its gain |
| --- | --- |
| [The log's state is low-rank](factored-replicas.md). | 4 vectors, and 6 during a job, by count |
| A module's parameters and its gradient are one mapping each. An idle thread gives the pages back. | 2 vectors by count, and no block of that size in the heap |
| Under a tight limit, the job and the steps take turns at the chunks of a pass. Momentum and residual have half precision. | 3 vectors and one pass, by count |
| Under a tight limit, a pretrained encoder has no frozen model and no `local`. | Without a limit, `local` took the node from 990 to 1,360 MiB. |
| All of these | 2,169 to 1,024 MiB, under `memray` |
| glibc's thread cache is off, and a vote's weights are computed on demand. | To 875, without `memray` |
| The input stage runs on a few frames at a time. | 957 to 778 at 75 frames a second; the first under `memray`, and with a quarter more buffer |
| Each frame has its own pages, which all arrays of the buffer map. | 1,325 to 1,076 at 10 frames a second, without a limit, under `memray` |
| Passes and steps on large frames are bounded by their inputs. A step has 32 such frames in place of 48. | 1,025 to 953 in `frame_stream_exceeds_node_memory` |

### The free heap

We took it for the usual fragmentation. But PyTorch asks for aligned blocks, and glibc 2.36 puts their small remainders in the thread cache. A freed tensor then merges with nothing, and is too small for the next aligned request of its own size.
One step of ResNet-18, in chunks of two rows:

| allocator | peak above the weights, MiB | step, s |
| --- | --- | --- |
| Blocks of 16 MiB or more are mapped | 168 to 183 | 1.5 to 1.8 |
| Those of 4 MiB; of 1 MiB | 117; 98 | 2.2; 2.3 |
| The same with huge pages | 121; 104 | 2.0; 2.3 |
| Chunks of one row | 159 | 2.0 |
| No fast bins | 173 | 1.7 |
| **No fast bins and no thread cache** | 91 to 92 | 1.6 to 2.1 |

Only a new program reads that setting, so a node with images runs its command line again. Small readings keep the cache; its gain for them was not measured.
Earlier, calling `malloc_trim` after each job and a buffer of a third of the size had gained nothing.

## Results

| node under a limit of 1,024 MiB | peak MiB |
| --- | --- |
| ResNet-18 with a peer and single requests, 24 rounds, with the activation delay from the start | 851 |
| The same for 62 rounds without that delay, and with two requests of 96 frames (`benchmarks.backbone_node`) | 984 |
| The first of these, during a published change, before [its fix](#a-reload) | 1,197 |
| The built-in CNN at about 75 frames a second, which was all that one client sent | 778 |
| Advice and feedback for 10 and for 100 frames a second (`benchmarks.node_limits --cases frames`), with the libraries | 677; 1,019 |

The last run stored only 53 of the 100 frames, with the client and the neighbour on one core. We did not find out whether the CPU or the limit on waiting samples bound it.

The backbone benchmark's node committed in every round. One frame took 66 ms at the median, against 52 for a plain pass between the requests: 1.27 passes, with HTTP.
Its score on 96 test frames went from 91.7 to 87.5 points, which is four frames. No run compared that with the earlier code.

`model/memory_plan.py` derives every size from the one limit. Its copy counts come from these figures and from the code. It requires 935 MiB for ResNet-18, and leaves a buffer of 253 frames at 1 GiB.

## A stream of labels

Under the radio's loop, the peak of a node with four small sensors grew by 2 MiB a minute. We ran that loop with rounds of 2.5 s and 400 labels a second, read `mallinfo2` every 10 s, and attributed the reachable arrays to their owners.
There was no leak: the blocks in use stayed at 310 to 430 MiB. The heap around them grew, because each round replaces the buffer's arrays of 6 to 10 MiB by others of slightly different sizes.

| the trainer, one run each | heap, MiB | anonymous RSS, MiB | the kernel's share of the job's CPU time |
| --- | --- | --- | --- |
| Blocks of 16 MiB or more are mapped | 420 after 40 s, and 575 after 180 | up to 694 | not measured |
| Also no thread cache, and no huge pages for NumPy | 464 after 40 s, and 522 after 100 | up to 690 | 4% |
| **Blocks of 1 MiB or more are mapped** | 278 after 40 s, and 287 to 289 from 80 to 180 | up to 608 | 15% |

**Wrong guess:** that NumPy's advice of huge pages kept `malloc_trim` from working. The heap had 168 MiB of them, but it grew just as much without.
The mapping costs a tenth of the job, and would cost a CNN a third. So it applies only to plain MLPs with under 1 GiB for data. **Other nodes keep the large heap, and no run shows where its growth ends.**

A run with 100 labels a second and rounds of 5 s showed a second cause. A frozen model on a full buffer refits every 32 rounds, and its head trainer kept the readings and sketches of the last fit meanwhile: 48 MiB for each slot.
Releasing those, and one copy in the results' meter, took the trainer's peak from 712 to 604 MiB. Its heap then stayed at 295 to 297 MiB from the third minute to the eighteenth.

`frame_stream_exceeds_node_memory` sets no limit, and had peaks of 930 to 1,037 MiB in five runs. The live score's pass held 38 frames several times beside the steps, and the server kept 23 MiB of free heap from one distance matrix.
With both bounded, three runs had 918 to 944.

## A reload

`benchmarks.backbone_node --reload` had a peak of 1,260 MiB in a published change, and the trainer stayed 170 MiB higher afterwards. With these three changes together the peak was 892, against 898 before the change in the same run. Each is one run.

- A publication gives the weights file another path, which was part of the prototype's cache key. So the check built a second encoder, and both stayed. Equal files now share one.
- A variable of the publisher's loop kept the stopped driver until its successor had a model.
- A job or a step that outlasted the stop's 2 s kept the stopped node, and the next attempt to collect it came 30 s later. If the job and the steps take turns, a reload now waits one more round for them.

A change to another encoder still holds both, since the rollout compares them. That was not measured.

## Heads

The plan had counted the heads as a constant. We measured a lone node with one small sensor and 4,096 outputs, for 12 rounds in each of which it got 20 labels.

| rows at the end | 500 | 1,260 |
| --- | --- | --- |
| Peak, MiB | 725 | 1,248 |

That is 180 bytes for each row and output, and about 14 KiB for each output. The plan counts 192 bytes and 24 KiB, and limits the buffer's rows to what three quarters of the spare memory hold.
Under 1 GiB, nodes with 4,096 and 1,536 outputs then kept 595 of 4,000 and 1,737 of 6,000 rows, and had peaks of 862 and 863 MiB in 14 rounds. The first scored 47.7, against 49.2 with 1,260 rows.
A refusal alone would have had to assume 4,096 rows, and so would stop a classifier with 1,000 classes and a few hundred samples that runs today.

## Open

- No run of these had a limit that the kernel enforced.
- The buffer could map its frames from the store's file, and would then cost no memory that the kernel cannot reclaim.
- A frozen model holds its weights four times: as an array, in a module, and twice as a record.
