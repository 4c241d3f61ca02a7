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
| The first of these, during a published change and the reload | 1,197 |
| The built-in CNN at about 75 frames a second, which was all that one client sent | 778 |
| Advice and feedback for 10 and for 100 frames a second (`benchmarks.node_limits --cases frames`), with the libraries | 677; 1,019 |

The last run stored only 53 of the 100 frames, with the client and the neighbour on one core. We did not find out whether the CPU or the limit on waiting samples bound it.

The backbone benchmark's node committed in every round. One frame took 66 ms at the median, against 52 for a plain pass between the requests: 1.27 passes, with HTTP.
Its score on 96 test frames went from 91.7 to 87.5 points, which is four frames. No run compared that with the earlier code.

`model/memory_plan.py` derives every size from the one limit. Its copy counts come from these figures and from the code. It requires 935 MiB for ResNet-18, and leaves a buffer of 253 frames at 1 GiB.

## Open

- **A reload exceeds the limit.** The manifest's check builds the encoder again, and the stopped node's vectors live until its successor has started.
- No run of these had an enforced limit.
- The buffer could map its frames from the store's file, and would then cost no memory that the kernel cannot reclaim.
- A frozen model holds its weights four times: as an array, in a module, and twice as a record.
