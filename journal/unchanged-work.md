# Unchanged work

## Problem

A converged node refitted and rewrote its heads in every round: 72 to 750 kB with four sensors and two tasks. At round 160 of two
such nodes (simulated, 1,000 labels each), the served encoders moved by 1e-4 of their norm per round, and the outputs by 5e-5.

## Options

| option | outcome |
| --- | --- |
| Write only the arrays that changed | Not built: all but 52 bytes change. |
| Write differences, or float16 | Not built: at most a factor of 3, and no CPU. |
| Keep serving an earlier commit's model | Not built: its encoders would need their own record, and would lag the log. |
| A tolerance on the weights | Not built: a pretrained encoder changes its outputs with far smaller steps. |
| Keep the heads while 16 probed embeddings and the sheaf's pull stay within 1% | Chosen (`model/reuse.py`). |

The commit still holds exactly the model that is served: the log's encoders with the kept heads.

## Results

A quarter of `district` (25 nodes, 0.1M parameters, simulated). The tolerance was not tuned. CPU times are from a busy machine, and vary by a third.

| seed | score at round 100: always refitted; kept | rounds 81 to 90 that keep their heads | their CPU seconds per node and round |
| --- | --- | --- | --- |
| 1 | 82.46; 82.50 | 86% | 0.103; 0.078 |
| 2 | 82.84; 82.81 | 80% | 0.125; 0.062 |
| 3 | 83.25; 83.24 | 87% | 0.060; 0.053 |

The largest difference in any scored round was 0.09 points. The first 32 rounds after a start are unchanged, bit for bit.

## Wrong guesses

- A refit every 32 rounds seemed cheap. Each drift estimate also refitted both frozen models, 1.1 MB each. An estimate without a correction now
  leaves them alone, and the interval doubles up to 512 rounds while no evidence arrives.
- The rule first included the encoders' movement since the stepped weights' last step. Once converged nodes took no steps, that never fell, and no round kept its heads.

## Other repeated work

- A trainer that takes steps keeps its normalised readings, up to 48 MiB for each sensor. Rounds 3 to 7 of the eight Raymobtime lidar nodes (simulated, under
  cProfile, one run each) went from 0.48 to 0.39 CPU seconds, with the same heads, bit for bit.
- A round that serves the same arrays publishes the same compiled file. That gain was not measured.

## Where a learning round goes

The same fleet on real processes took 0.160 CPU seconds per node and round in its first 20 rounds (one run on two cores, before the serving process).
A second run, at 386c59ea, took 0.205. The runs did not alternate, so the rise may be the machine's load or a change in between.
Converged rounds were not measured on real processes. The target is 0.09. In the simulator, which has no requests, disk or cold caches, such a round takes 0.08:

| part | share of the samples of py-spy |
| --- | --- |
| Kernel heads | 18% |
| The other heads and their scores | 15% |
| Local steps | 15% |
| Embeddings | 4% |
| Received datagrams | 4% |

No function has more than 7%. The encoders change in each of these rounds, so none of that work is repeated.

## Threads of a real node

The quarter of `district`, at `--speed 2` on three cores under py-spy, over four rounds near round 8. Cells are CPU milliseconds per node and round, of one run each.

| thread | before | after |
| --- | --- | --- |
| The job | 85 | 78 |
| The event loop | 77 | 69 |
| The compiler | 60 | 41 |
| The steps | 23 | 22 |
| The server | 16 | 14 |
| Storage | 7 | 6 |

Only the compiler's work changed much, so a tenth of each difference is the machine's load. Half of all samples of `perf` are in the interpreter. The event loop makes about
39,000 calls for 80 datagrams, and has no hot spot. Compiling 260 models of that fleet, one run each beside the unchanged code:

| change | ms without a recording: before; after | recordings |
| --- | --- | --- |
| Frozen members and stepped encoders keep their modules | 27; 21 | 58 |
| and a kernel head precomputes its constants, and pads its centres to a multiple of 32 | 31; 18 | 50 |

A faster lookup of a program's segments gained nothing measurable. Keeping the comparisons, error models and records of unchanged heads took two simulated
nodes from 0.210 to 0.187 CPU seconds a round, with identical checkpoints. Most of the rest was LOCAL's earned updates.

## Open

- At 100 labels a round, a node takes [more CPU than in 0.4.0](../docs/reference/storage.md#bytes-written). At 200, `find_scene_clusters` is a quarter of py-spy's samples, and `find_scenes` 9%.
  [A busy node](busy-node.md) has the later changes.
- Both CPU targets. Learning needs fewer kernel fits or fewer steps, which changes results. In a converged round, LOCAL is an eighth and the mesh a third.
- Under a stream, each new label refits and rewrites the current model's heads: 0.8 MB a round while they have kernels.
- A snapshot entry rounds the weights of a converged log too. That moved one encoder's embeddings by 9%, and causes a refit.
