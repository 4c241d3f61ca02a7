# Serving predictions

## Problem

One process trains, commits, relays and serves. The target is a p99 of 10 ms at 500 requests/s, at 0.1M and at 5M
parameters. The first version, PyTorch's `Predictor` behind aiohttp, missed it at both sizes. In a profile of the live
0.1M node, 62% of the event loop's time was the forward pass, and only a fifth of that was the linear layers.

## Roofline

A one-row request for all four sensors reads every weight once. At 0.1M that is microseconds, so the cost is overhead.
At 5M it is 20 MB, which one core streams in about 0.8 ms: 40% of a core at 500 requests/s, before any HTTP.

Milliseconds for five 1000 x 1000 layers on one core of a busy AMD EPYC:

| kernel | 1 row | 2 rows | 4 rows | 8 rows |
| --- | --- | --- | --- | --- |
| PyTorch (MKL) | 1.28 | 2.48 | 2.22 | 2.85 |
| NumPy matrix product (OpenBLAS) | 0.80 | 2.38 | 2.13 | 3.02 |
| NumPy, matrix-vector products on blocks of 50 rows | 0.84 | 1.17 | 1.89 | 3.12 |
| oneDNN, contiguous copy of the weights | 0.68 | 0.94 | 1.43 | 1.99 |
| oneDNN, packed copy (12 ms per round) | 0.51 | 0.41 | 0.68 | 1.22 |
| oneDNN on the strided views that an encoder holds | 121 | 266 | 666 | 1502 |

## Design

- Requests of up to 16 rows run on the event loop, and those of one loop iteration share a forward pass. No request
  waits for a batch to fill. Larger requests run on a thread. Batching was there from the start and has no figure of
  its own.
- `model/serving.py` evaluates plain MLP encoders, fusion and the head in NumPy, with unblocked matrix-vector products
  up to 4 rows. One row takes 0.11 ms instead of 0.30 at 0.1M, and 1.1 instead of 3.0 at 5M. The price is a second
  statement of the fusion equation, which a test holds equal. Other encoders use PyTorch.
- Packed oneDNN is the fastest kernel, but needs a private PyTorch operator and a second copy of the weights. It is
  the next thing to try at 5M.

## What each change gained

`benchmarks/prediction_latency.py --round-seconds 4 --phase-rounds 2`: three real processes, 500 requests/s, the node
pinned to 2 cores. The two paths ran alternately, three times each, on an otherwise idle 32-core EPYC virtual machine;
the rows of one path ran at the same time on separate cores, and shared its memory bandwidth. Each cell is the range of
p99, in ms, over 4 phases x 3 runs.

| variant | PyTorch path | NumPy path |
| --- | --- | --- |
| 0.1M | 17.5 to 27.8 | 5.3 to 12.4 |
| 0.1M, Python's default GIL switch interval of 5 ms instead of 0.2 | 15.0 to 33.9 | 5.4 to 9.7 |
| 0.1M, node on one core | 21.8 to 48.7 | 6.5 to 12.0 |
| 5M | 37.4 to 174.4 | 22.2 to 64.8 |

**Wrong guess: the GIL switch interval.** It gains nothing at 0.1M, probably because the trainer releases the GIL in
most operators anyway. It stays at 0.2 ms only because the 5M figures were taken with it, and were not repeated without.

**Thread priority was not tried.** A low-priority trainer that is descheduled while it holds the GIL would stop the
loop. The one-core row bounds what it could gain at 0.1M: 2 to 4 ms.

**5M misses the target.** The median is 6 to 17 ms. The forward pass and HTTP together keep the loop nearly always busy
at 500 requests/s, so any disturbance queues, and the trainer competes for the same memory bandwidth. It needs about
half the time per pass: packed oneDNN, 16-bit weights, or the four encoders on two cores.

## Overload

The first overload run, at 9,000 requests/s, gave almost no 429 and a p99 of 28 s. uvloop accepts one connection per
loop iteration (200 waiting connections took 201 iterations), so with long iterations new clients waited in the kernel's
backlog, where no admission control sees them. `runtime/listener.py` accepts them in one burst (3 iterations).

At 4,000 requests/s a 0.1M node now answers 1,400 to 1,830 a second, refuses the rest, and trains every round on time.
The refusals are not quick: their median is 0.36 to 0.93 s, because a refusal passes through aiohttp like any request,
and at that rate parsing alone nearly fills the loop. Runs at 10,000 requests/s (0.1M) and 4,500 (5M) did not finish
inside the benchmark's time limit, and have no figure.

The queue holds 256 requests. A shorter one should refuse sooner, but would also refuse the burst that follows any pause
of a lightly loaded node. Shrinking it only under sustained overload, as CoDel does, is untried.

## Mistakes in measuring

- An early run reported every answer wrong: the model's source had changed between the node's start and the check.
- On a shared machine the 5M forward pass took anything from 1.7 to 4.7 ms, and p99 meant nothing.
- `nproc` honours `OMP_NUM_THREADS=1`, so a whole set of runs was pinned to one core and timed out.

## The forward pass on a thread

Tried at 5M: batches on a thread of their own, together with the trainer at nice 10. Alternately, three runs each, with
10 s rounds and no faults, p99 went from 60.6, 22.8 and 28.5 ms to 18.4, 19.8 and 24.8, and the median rose by about
1 ms. It still misses the target, and a niced trainer can be starved by other programs on the machine, so it was not
kept. The two changes were not measured apart.
