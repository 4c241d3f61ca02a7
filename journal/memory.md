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
Applying entries in place, and accumulating gradients in the flat vector, are the next steps. No setting limits the memory yet.

## Open

The summed RSS misses 1 GiB. Each thread copies the weights of a user's module, since that may write to them; sharing those is the next step.
