# Deleting mechanisms from storage, data and tasks

## Problem

The node's packages had 25,900 lines without the baselines, against a goal of 22,000. About 7,000 are in `storage`, `data`,
the sample files, the tasks and the encoders' rows. This review looked for mechanisms there that could go with no loss of
documented behaviour or of accuracy. It found about 200 lines, so the goal is missed by far.

## Deleted

| mechanism | lines | evidence |
| --- | --- | --- |
| The stored features of fine-tuning | 105 | [fine-tuning.md](fine-tuning.md) |
| The rotation's fitted gain polynomial | 33 | Below. |
| Padding in the store and in loading, beside that of `storage/ragged.py`; three chunk sizes | 30 | The same arrays. |
| An error type, error attributes and a head fit that only tests used; the guard's fallback, written five times | 25 | |
| A second walk over a configuration's types | 6 | The first walk had missed optional literals: `normalization = "Auto"` was refused. |

## Drift correction, each part removed by itself

The cases of `benchmarks/drift_heads.py` with the kernel heads, on seeds 1 to 3, with a report. The last two use every
second node. The prior odds of a turn were still 0.0007.

| without | no drift | fraction 0.2 | 0.5 | 1, three codebooks | 1, 2 labels a round | the ramp |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 87.5 | 80.9 | 75.4 | 65.0 | 84.9 | 77.3 |
| **the fitted gain (deleted)** | 87.5 | 80.9 | 75.6 | 64.5 | 85.0 | 77.4 |
| the predictive variance in the scales | 87.6 | 80.9 | 75.3 | 64.5 | 84.9 | 77.2 |
| the mode for a continuing turn | 87.5 | 80.9 | 74.5 | 64.5 | 85.0 | 75.8 |
| the second pass | 87.1 | 80.7 | 74.5 | 63.6 | 85.0 | 77.3 |
| the residual head | 87.5 | 80.9 | 75.4 | 65.0 | 82.0 | 76.8 |

With linear heads the fitted gain was worth 1.8 points at 2 labels a round. On seeds 4 to 6 it is worth 0.7 with three
codebooks, and at most 0.1 elsewhere. The predictive variance is as cheap to lose, but takes only one line.

Those seeds also gave the cost of lowering the prior odds to 1e-6. A node without a report scores 76.5, 50.8 and 41.7 in the
second to fourth case, against 81.0, 64.6 and 55.3. A node with a report loses nothing.

## Kept

| candidate | why it stays |
| --- | --- |
| Two readers of CSV | There is one. HTTP takes only `.npz`, and the inventory shares the table reader. |
| Arrow's CSV reader | Nearly all the code handles titles, units, totals, separators and open last lines, which it does not. |
| The memory and the disk store | They share all queries. The memory store is 36 lines, and copies through a file for SQLite before 3.36. |
| The guard, the isolation and the failed rows | One bisection serves tasks, adapters and encoders. The rest is a check for each hook, and the encoders' retries. |
| The frames of format version 2; rounded ids; tombstones of parts | Stored encoders and databases need them. |
| The three tests for repeats of a scene | Each closes a reconstruction or a miscount ([sample-buffer.md](sample-buffer.md)). |
| The guards against false rotations | Each answers a case of [drift-false-corrections.md](drift-false-corrections.md). They were not measured again. |
| The blockage targets' smoothing | Without it `district` loses 0.5 and 1.3 points at round 20 (`benchmarks/lockstep.py`, seeds 1 and 2). |
| The code head | Between real sites it gains over 2 points of top-1. |
| The gossip baseline | `encoder.sync=gossip` is part of the interface, and a shorter one would be a weaker rival. |
