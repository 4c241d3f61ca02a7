# Memory with a large encoder

## Problem

A node with a CNN of 4.9M parameters may use 1 GiB. A lone one peaked at 917 MiB of PSS in its first 8 rounds. With a peer, it reached 1,090 by round 20.

The sum of the three processes' RSS is about 220 MiB above their PSS. It counts the pages that they share up to three times, and PSS divides the libraries'
pages among all processes of the machine. A node alone on its machine lies between the two.

## Where it went

The trainer's heap was 867 MiB, of which 460 to 680 were in use. A weight vector has 19 MiB. The log, the steps and the error feedback hold about ten, and each
thread's copy of the module another. Imports take 281 MiB.

## Options

`benchmarks/node_resources.py --cnn --round-seconds 10 --rounds 20`: two real nodes, one run each on a busy machine. The first two ran under `tracemalloc`.

| change | peak MiB by round 16: summed RSS | PSS | the trainer's RSS |
| --- | --- | --- | --- |
| before | 1,290 | 1,071 | 1,130 |
| Blocks of 16 MiB or more are mapped, not 32 | 1,244 | 1,025 | 1,089 |
| and a chunked pass on the CPU does not import TorchDynamo, and the momentum changes in place | 1,176 | 958 | 1,023 |

The last run reached 1,208, 990 and 1,054 by round 20, so it had not levelled off. Release 0.4.0 was not measured with this benchmark.

- Calling PyTorch's `checkpoint` without its decorator gained nothing, since its hooks import TorchDynamo too.
- Smaller chunks were not tried. They change the statistics of batch normalisation.

## A fast stream of frames

At 95 frames of 224 px a second, a node in one process peaked at 2,195 MiB of RSS. A job kept its new batches after the buffer had copied them.
With those freed, it peaked at 1,561 at 100 frames a second (one run each). The old buffer, the new one and the pending samples remain.

## Fine-tuning ResNet-18

One real node with 49 frames of 224 x 224 on two cores of a busy machine, for 16 rounds of 10 s; one run each. A weight vector has 45 MB. Other processes shared its libraries, which lowers its PSS.

| change | peak PSS, MiB | MB written in rounds 7 to 16 |
| --- | --- | --- |
| before, with [deferred fits](late-jobs.md) | 1,379 | not measured |
| Anchors are the prototype's tensors, the initial vector's zeros are never written, idle threads hold no outdated vector, and the compiler loads no module that it refuses | 1,291 | 544 |
| and no fit is deferred | 1,199 | 22 |

That misses 1 GiB. By our count from the code, the peak holds about 18 vectors: five for a local step, six while an entry is applied, five for a delta, its verification and its error feedback, and two modules.
Applying a round's entry in place, and accumulating gradients in the flat vector, are the next steps. With 800 frames, the trainer's RSS was 1.2 to 1.5 GiB.

## One limit

`model/memory_plan.py` derives every size from one limit, which defaults to the cgroup's or the machine's. Its copy counts come from the figures above and from reading the code. A node that fine-tunes ResNet-18 under 1 GiB is now refused at its start.

`benchmarks.node_limits --cases frames`, seed 11, one run each. The neighbour shared the two cores. The figures include about 130 MiB of mapped libraries, which a cgroup can reclaim.

| limit | MiB at 10 and 100 frames a second | frames stored a second, of 100 |
| --- | --- | --- |
| None, at an earlier commit | 1,030; 1,254 | 68 |
| 1,024 MiB, with the default passes of 96 MB | 1,064; 1,327 | 13 to 25 |
| The same with passes of 32 MB | 929; 1,135 | 13 to 25 |
| 1,024 MiB, with the passes that the plan chooses | 1,029; 1,214 | 11 |

**The limit is not met, and it costs most of the rate.** We expected the samples to dominate. But a buffer of a third of the size gained nothing, and only shorter passes did, so the peak is in the activations and the heap that they fragment.
The rate falls because a request waits once a round's samples fill their tenth. No run had an enforced cgroup limit, or lasted an hour.

## Open

The summed RSS misses 1 GiB. Each thread copies the weights of a user's module, since that may write to them; sharing those is the next step.

- A frozen model and an idle `local` keep the buffer's arrays of their last fit, which was 47 MiB for each of two slots. At 10 labels a second, the trainer's RSS grew from 550 to 1,030 MiB in 20 rounds, and to 1,350 by round 47.
- Samples that the buffer would drop anyway need not wait in memory for their round. The store could then accept them at any rate.
