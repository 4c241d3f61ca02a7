# The server's throughput

## Problem

The [serving process](serving-process.md) saturated at about 10,800 requests/s with 2,000 labels, where 0.4.0 had once reached 15,000. The target is 15,000 at a p99 of 5 ms.
`perf` gave 85 us for each request: 40 in Python, NumPy and libc, 26 in the executor, and 18 in the kernel. Each new model also stalled the server for 10 ms.

Unless stated otherwise, the figures are single runs on an AMD EPYC virtual machine with a load of 40 to 60 on 32 cores, whose speed varied by a factor of two.

## Roofline

One model takes 0.54M multiply-adds and 2.1 MB of weights for a row, and the L2 cache has 1 MB. The executor's products reach 110 to 170 GFLOP/s, so
they need 6 to 10 us a row. One row alone is bound by reading the weights, at 35 to 60 us. A [mixture](../docs/design/mixture.md) multiplies both by its number of models.
The `read` and `write` on loopback take 18 us. Without any Python, one core could thus answer about 36,000 requests/s with one model, and 21,000 with three.

## What was tried

| change | gain by itself | kept |
| --- | --- | --- |
| Eight partial sums in a reduction | The CNN's pass: 508 to 437 us. Four MLP rows: 6 to 10%. | Yes. |
| A vectorised `log1p`, and one dispatch for two axes | The CNN: 535 to 266 us. Four rows: 122 to 100. Medians of nine alternating runs. | Yes. |
| Activations share memory by their lifetimes. They took 100 kB a row, and evicted the weights. | One row: 50 to 35 us. Four: 73 to 48. The CNN: 274 to 168. Not alternated. | Yes. |
| A full tile is stored with `memcpy`. | Four rows: 48 to 44 us, in nine alternating runs. | Yes. |
| `RowFormat` decodes and encodes a batch of equal requests at once. It covers one binary FP32 row without an id. | Python, NumPy and libc: 40 to 21 us a request. | Yes. |
| The trainer frees the previous model's file. | That took the server 6.4 ms for 16 MB. | Yes. |
| A program of 16 rows for batches of 9 or more | 15% a row in a loop. A saturated node on idle cores answered 12,400 to 13,400 a second with it, and 12,000 to 15,300 without (three runs). | No. |
| Prefetching the weights 1, 4 or 16 kB ahead | Up to 25% slower with warm caches, and from 14% slower to 13% faster with cold ones. | No. |
| `MAP_POPULATE` | It takes 5 ms, and saves 2 ms of page faults. | No. |

The first guess was that the trainer delays the server on their two cores. The server waited for a core for at most 0.6% of the time.

## Compiling cost more than it saved

A format got its own program after 10 requests in 5 minutes. A recording takes 65 ms, and the check 18 ms in each round. Under the audit's mixed traffic, that was 0.71 of a
trainer's 1.96 CPU seconds in a round of 2 s. Now the general program answers below 64 rows a second. Nodes with one, two and three sensors went from 0.88, 1.83 and 1.96 CPU seconds
to 0.85, 1.45 and 1.42; 0.4.0 takes 0.61, 0.80 and 0.92. Of the last trainer's profile, 6% is now the compiler, 58% training, and 22% large predictions.

## Triton

All its answers had failed the check. The benchmark ran its Python backend with the project's NumPy 2, and `nvidia-pytriton` requires NumPy 1. With that, none is wrong.
It runs the node's own programs, on the same two cores and beside the same trainer. Its answers a second at saturation, in one run each on idle cores, chose the benchmark's defaults:

| HTTP threads | one instance | two instances |
| --- | --- | --- |
| 1 | 5,710 | 6,460 |
| 2 | 5,100 | 6,550 |
| 4 | 6,160 | 7,030 |

## Open

[Serving](../docs/reference/serving.md#performance) has the results.

- **15,000 requests/s at a p99 of 5 ms is missed.** The server's one core is the bottleneck: at saturation the executor has about 40% of it, the kernel 28% and Python 32%.
  The trainer uses only a third of the other core. The next step is to run large batches on a native thread, while the event loop reads and writes.
- The peak is only level with 0.4.0's: medians of 13,500 and 13,600 a second, and a third lower on one seed of three. Both vary by a factor of up to two between runs.
  A p99 of 5 ms at 10,000/s held in all six tuning runs, and in none of the three final ones. The benchmark does not record the mixture's size, which may explain that.
- A sudden load in a new format meets the general program, at 400 us a row, for about 0.6 s.
- Requests with an id or with further outputs do not use `RowFormat`. Their throughput was not measured.
