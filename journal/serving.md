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

## First design

- Requests of up to 16 rows run on the event loop, and those of one loop iteration share a forward pass. No request
  waits for a batch to fill. Larger requests run on a thread. Batching was there from the start and has no figure of
  its own.
- `model/serving.py` evaluates plain MLP encoders, fusion and the head in NumPy, with unblocked matrix-vector products
  up to 4 rows. One row takes 0.11 ms instead of 0.30 at 0.1M, and 1.1 instead of 3.0 at 5M. The price is a second
  statement of the fusion equation, which a test holds equal. Other encoders use PyTorch.
- Packed oneDNN is the fastest kernel, but needs a private PyTorch operator and a second copy of the weights. It was
  tried later, without gain (see "Kernels at 5M").

## What each change gained in the first design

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

## Overload in the first design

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

## Second design: an HTTP thread, and a path without aiohttp

The first design blamed the forward pass for the 5M tail, which was at most half right. The node's event loop also
projects each update and encodes each sum, and requests waited behind that: p99 reached 226 ms on one machine with a
median of 8.5. A ticker thread beside training and snapshot coding at 5M saw no gap above 2.5 ms, so no call holds the
GIL for long, and a thread is enough. In a fleet the problem is different: caches are cold at every wake-up, so a
request cost about 2.5 ms of CPU on a busy machine, nearly half of it in aiohttp.

- All HTTP runs on a second event loop (`runtime/server.py`). The node's other threads run at niceness 5.
- `runtime/connection.py` answers plain prediction requests itself, and gives any other connection to aiohttp for good.
  Replacing aiohttp would have meant writing chunking, compression and timeouts again.
- A repeated JSON header is validated once, and one dot product checks the values.
- Batches of 2 to 8 rows multiply blocks of 16 weight rows, so that the weights are read from memory once.
- Admission follows the CPU time of a loop iteration (`runtime/admission.py`).

Commits 1785943 and 25cdf63 alternately, three runs each, 4 s rounds, on an idle 32-core machine:

| | first design | second design |
| --- | --- | --- |
| 0.1M p99 over 12 phases, ms | 5.3 to 6.8 | 3.3 to 4.1 |
| 5M p99 over 12 phases, ms | 19.7 to 37.9 | 8.1 to 11.3 |
| 0.1M at 4,000 requests/s | 1,600 to 2,150 answered; 429 after a median of 270 to 795 ms | all answered, p99 6 to 9 ms |
| 5M at 2,500 requests/s | 1,600 to 2,050 answered; 429 after 204 to 611 ms | all answered, p99 27 to 36 ms |

An earlier series, with both sizes running at once, gave 30 to 251 ms against 7.8 to 17.2 at 5M. The five changes were
made together. What is known of each alone:

| change | measurement |
| --- | --- |
| blocks of 16 rows | 2, 4 and 8 rows from cold caches in 1.08, 1.53 and 2.54 ms instead of 1.75, 2.34 and 3.30. Blocks of 4, 8 and 64 were no faster. |
| the request path | HTTP's CPU time in `district` fell from about 0.6 to 0.24 of the mesh loop's. In batches of 64 an answer costs 47 us, and a refusal about 24. |
| niceness 5 | One run each: 7.5 against 8.1 ms at 5M, and 9 against 15 to 18 ms with 30 nodes on a core. |
| GIL switch interval | No gain at 5M either: 7.8, 7.5 and 7.9 ms at 0.05, 0.2 and 5 ms. It stays at 0.2 ms as a bound for Python-heavy encoders. |

### Kernels at 5M

The roofline is memory: 20 MB at the 15 to 28 GB/s that one core gets. Three runs of 12 s each, interleaved, idle machine:

| kernel for the large layers | median, ms | p99, ms | answers off by over 0.0001 |
| --- | --- | --- | --- |
| NumPy, float32 (kept) | 2.9 to 3.8 | 7.3, 8.6, 9.7 | none |
| packed oneDNN | 3.8 to 4.0 | 8.3, 8.4, 9.7 | none |
| only the rows of non-zero ReLU outputs, with `embedding_bag` | 3.7 to 4.1 | 9.4, 9.8, 10.3 | none |
| float16 weights, with FBGEMM | 3.3 to 3.9 | 7.5, 7.6, 10.9 | 11 to 24% |
| two encoders on a second thread; the same on 4 cores | 3.0 to 3.4 | 9.6, 9.8, 11.9; 7.9, 8.8, 9.8 | none |

None is outside the noise, also not on a busy host, where all gave 13 to 21 ms. **Wrong guess: packed oneDNN.** It wins
in a tight loop only. Alternating the encoders' order, to reuse the cache, gained nothing either. What is left is one
native call per pass over weights that are 16-bit in the checkpoint too, so that all copies of the model still agree.

### Two faults under overload

- At 4,000 requests/s the p99 was 80 to 100 ms although the median was 3. Linux doubles a process's descriptor table on
  demand, and with threads each doubling took 37 to 48 ms. With the table reserved at start-up, in the node and in the
  client, the p99 is 6 to 9 ms.
- The first admission limit counted the time of refusals, so each refusal caused more: at 18,000 requests/s it answered
  290 to 980 a second. Without that time it answers 1,900 to 4,400, which is still under half of saturation. The likely
  cause is the clients that reconnect after a 503 at the connection limit.

## Does p99 need the second HTTP parser?

Measured again with the single PyTorch module, with `prediction_latency.py --no-faults --phase-rounds 2` on an
idle 8-core virtual machine, the two variants alternately. The variant without it hands every connection to aiohttp.

| p99 at 500 requests/s, ms | with `runtime/connection.py` | aiohttp alone |
| --- | --- | --- |
| 0.1M | 9.5, 10.4, 8.9 | 19.9, 21.0, 17.2 |
| 5M | 22.3, 21.6, 25.6 | 42.3, 57.2 (two runs) |

It halves the p99, so it stays.

## Stalled connections

Timers in each parser would have needed one for the first byte, one for a partial header, one for the TLS handshake and
one for a client that does not read. The kernel's `tcpi_last_data_sent` covers all four and costs nothing per request,
so the listener closes a connection on which it has sent nothing for 75 s. At the connection limit it closes the
longest idle eighth instead of refusing the new connection, which had locked out the health routes.

## Third design: one module, traced

The NumPy path was a second statement of the model, and went with [the new core](learning-core.md). Eager PyTorch then
gave a p99 of 9.5 to 10.4 ms at 0.1M and 22 to 26 at 5M. Each row adds one change. All are `prediction_latency.py --no-faults` on
8-core virtual machines whose memory bandwidth varied by 2x with their neighbours; the second design gave 8.6 and 10.6 at 5M there.

| 5M | median, ms | p99, ms |
| --- | --- | --- |
| a TorchScript trace, large layers packed for oneDNN, both on the HTTP thread | 6.3 | 24.1 |
| tracing and packing on a thread of their own | 5.6 to 7.6 | 14.9 to 18.0 |
| float16 weights with FBGEMM in place of oneDNN | 3.3, 4.8 | 11.2, 14.1 |
| rounding and packing on the training thread, before the commit | 4.7, 3.8 | 10.7, 8.5 |

At 0.1M the p99 was 6.8 ms after the second change, and was not measured again.

- The trace takes the module's tensors as arguments, so it is made once and not in each round (75 ms). One row at 0.1M
  takes 0.21 ms in place of 0.62, and 0.13 with column-major weights. Tracing waits for 0.15 s of eager work, since
  one slow request would decide the p99 of a node that gets few.
- The kernels for seven large layers and 1, 2 and 3 rows, in ms: NumPy in blocks 1.3, 1.7, 2.1; packed oneDNN 1.4, 1.6, 1.6;
  float16 0.6, 0.6, 0.7. Float16 was rejected before because its answers differed. Evaluation mode now rounds those weights everywhere.
- **Wrong guesses:** huge pages for the packed weights gained 5%, and `aten.mkldnn_linear` took 7 ms.
- TorchScript and FBGEMM's float16 operators are deprecated. `torch.compile` needs a C++ compiler on the node, and ONNX Runtime a
  session for each round's weights; neither was measured. If tracing fails, the eager module answers.

## Fourth design: a recorded program

### Problem

- The trace outlived its model, and its key omitted `CodeHead.sensor`. So it served wrong answers.
- TorchScript and FBGEMM's float16 operators are deprecated, and training failed without the latter.
- A prediction took twice the CPU time of 8aaee8e. The kernel heads then added a second encoder pass and 0.9 MB.

### Roofline

With four sensors at 0.1M parameters and both kernel heads, one row reads 1.7 MB of float32 and takes 0.86 MFLOP. That
is 42 us at the 40 GB/s of a shared L3 cache, and 170 us at the 10 GB/s that a core of a busy host gets from memory. In
a batch the arithmetic bounds it, at 7 us a row with two AVX-512 units at 2 GHz. At 5M a pass reads 20 MB: 0.5 to 2 ms.
The module takes 3 ms for its 150 operators, so the cost was overhead.

### Options

`benchmarks/forward_pass.py --onnx`, microseconds with warm / cold caches. All figures of this design are from AMD EPYC
virtual machines on a busy host, whose speed varied by a factor of 2 between minutes.

| MLP with kernel heads | 1 row | 4 rows | 16 rows | for each new model |
| --- | --- | --- | --- | --- |
| the module | 2,800 / 4,400 | 4,300 / 5,100 | 5,100 / 6,200 | 10 ms |
| ONNX Runtime | 235 / 1,100 | 330 / 1,340 | 590 / 1,700 | 35 ms, after an export of 5 to 12 s |
| recorded operators in NumPy | 295 / 1,140 | 714 / 1,850 | 2,020 / 2,480 | 40 ms |
| **the same steps in `_executor.c`** | 84 / 306 | 139 / 409 | 397 / 756 | 16 ms, with the weights reloaded |

| one row | module | ONNX Runtime | NumPy | `_executor.c` |
| --- | --- | --- | --- | --- |
| MLP with the linear head | 362 | 58 | 94 | not measured |
| CNN on 3 x 64 x 64, linear head | 832 | 136 | 182 | not measured |
| the same with kernel heads | 4,500 | not measured | not measured | 741 |
| 5M | 2,960 to 4,400 | 758 | 1,251 | 644 |

ONNX Runtime is faster than NumPy, but its exporter needs TorchDynamo (70 MiB) and seconds for each structure, and a
kernel head's shapes change with its samples. It would also add 100 MB of dependencies.

- **The recording** is at the level of ATen, so the model is written once, in PyTorch. It needs no list of trusted
  packages: it refuses a pass in which a value reaches Python, so users' modules get programs too.
- **The profile that justifies C.** With NumPy the kernel heads' pass has 217 steps. Its 56 products took 300 us for one
  row and 1,100 for 16: OpenBLAS copies the weights in each call, took this CPU for a Haswell, and gives up the GIL each
  time. A prediction then cost 1.41 times that of 8aaee8e, and with the executor 0.91. The NumPy executor was
  then deleted. The C file has only elementwise operations and one product, so the operators stay in Python; without
  it the module answers.
- **Reloading.** A recording for each model was simple, but took 0.9 of a machine's 8 cores in a fleet at 9 requests/s
  for each node, and stalled a busy node for 80 ms in each round. Now the programs stay while the module's structure
  and plain attributes do, and every new model's first answer comes from the module and checks them.
- **Float16 is gone.** At 5M a pass reads twice the bytes again. In return, no copy of the model rounds its weights.

| tried and dropped | result |
| --- | --- |
| blocks of a large matrix in OpenBLAS | 3.3 to 4.0 ms for 4 rows at 5M, against 2.9 without |
| packed oneDNN for several rows | 0.42 ms a layer against 1.15, but a private operator; the executor does the same |
| programs of 1, 2, 4, ... 256 rows | eight recordings for each model; now 1, 4 and 8 rows, in chunks |
| the module answers during the first recording | both compete for the GIL, and 45 ms became 0.9 s at 500 requests/s |
| PyTorch's convolution inside a program | 288 us for one image, against about 90 as a copy and a product |
| reusing the module copies of the stepped encoders | about 4 of 20 ms for each model, and export failed |

### Results

A one-row request through HTTP costs 0.46 ms of CPU time, against 0.50 for 8aaee8e at the same time; cba8f12 cost 1.88
times as much as that release. `prediction_latency.py --no-faults --client encoded --saturation-rates 5000 10000`,
the three versions in rotating order on three 8-core machines, one figure from each:

| p99, ms | 8aaee8e | cba8f12 | programs, with kernel heads |
| --- | --- | --- | --- |
| 500 requests/s | 3.3, 3.2, 3.9 | 8.9, 6.5, 9.6 | 3.9, 3.9, 5.0 |
| 5,000 | 5.2, 5.4, 26 | 28, 20, 50 | 30, 24, 48 |
| 10,000 | 56, 54, 79 | 73, 62, 73 | 72, 64, 131 |
| answered a second, of 10,000 | 9,790, 9,810, 9,470 | 9,440, 9,680, 7,420 | 9,080, 9,030, 7,110 |
| 5M at 500 and 1,500, one run | | 16, 21 | 19, 67 |

**10,000 requests/s at 10 ms is missed**, on these machines by every version. A request takes 95 us of the HTTP
thread: 22 in the kernel, about 25 in the program, and the rest in Python and uvloop. At 5,000 the tail is the job's
1.7 s, when each read waits for the GIL, and the 20 to 30 ms in which that thread builds and checks a new model. What is
left is to serve from a process of its own, or to read and answer a whole batch in native code.

At 5M a saturated node is slower than with float16. That run also sent batches of any size through a program, which
took twice the module's time at 256 rows; a batch of over 0.3 GFLOP now goes to the module.

## A machine with many nodes

`scenarios/city-1000-load.toml` puts 167 nodes on each 8-core machine. All get the round's entry within a second or two,
and then 150 threads were runnable for 3 s. A training thread that is descheduled with the GIL stops its node's requests
and datagrams for as long as the run queue takes. The mean load was only 5.4 cores.

`core_lease.py` lets as many nodes train as there are cores. One machine with a sixth of the fleet, four busy nodes,
3,500 requests/s and the linear head; one run each:

| | busy nodes' p99, ms | other nodes' p99 | elections |
| --- | --- | --- | --- |
| cba8f12 | 2,332 | 1,117 | 111 |
| programs in NumPy | 1,272 | 558 | 40 |
| **and one lease for each core** | 32 | 25 | 13 |
| one lease for two cores | 23 | 14 | 13 |
| that, with a GIL switch interval of 5 ms | 61 | 33 | 15 |
| that, and all threads at one priority | 61 | 45 | 9 |
| that, and the HTTP thread below the others | 140 | 52 | 19 |

Half the leases lengthen the queue for training, which is the log's time. **Wrong guess:** that requests should have the
lower priority. It costs latency at every load, and the log needs it only under overload.

So overload has a signal of its own: a node that got no lease in time. It then runs a batch only every 50 ms, and the
admission limit refuses the excess. At three times the load, with 100 ms, that cut the late rounds from 253 to 6 of 1,060.
A timeout of 0.4 rounds fired in ordinary bursts with the kernel heads, and gave a p99 of 636 ms against 59 at 0.7,
on two different machines. It is 0.6.

Short scheduler slices and a niceness of 10 were tried twice each, and were within the noise of the host.

### Six machines

`sheafmesh cluster scenarios/city-1000-load.toml --seed 201 --hosts ...`, cut to 30 rounds, one run each. The references
were not trained, so the rounds are those to a mean score of 82, and not to the target.

| run | p99 of the machines' nodes at 9 requests/s, ms | p99 of their busy nodes | elections | rounds, real / simulated |
| --- | --- | --- | --- | --- |
| first jobs take no lease | 25 to 152 | 70 to 981 | 711 | 18 / 12 |
| they have leases of their own; a machine is down in rounds 11 to 17 | 35 to 173 | 49 to 1,961 | 79 | 16 / 12 |
| protocol 3 and 20 local steps; a machine is down in rounds 8 to 12 | 43 to 2,332 | 67 to 20,347 | 100 | 25 / 13 |
| 10 steps after a long wait for a core; no power loss | 22 to 52 | 32 to 73 | 79 | 12 / 13 |

The machines' figures leave out the first two rounds and all failures. By the report's rule, the last run's groups had
45 to 59 ms, and the busy group 128: 0.7% of its requests failed, nearly all before round 2. That run also had a later
head than the simulation, and a quieter host, so its gain is not that of the step limit alone. It was not repeated with a
power loss.

**The p99 of 50 ms is missed, for lack of CPU time.** Before protocol 3 a node at 9 requests/s took 340 ms a round: 105 for
HTTP, 80 for the heads, 70 for the mesh loop, 62 for the steps, 18 for recordings and 5 for storage. With the busy nodes
and the testbed that is 7 to 8 cores. Every wake-up finds cold caches, so a datagram takes 0.6 ms. Twenty steps then
added a core, and protocol 3 half of one. Past saturation the leases time out, and delaying requests frees little, since
a node at 9 requests/s has nothing to batch.

`district` at `--speed 2` on one such machine took 0.23 core-seconds for each node and round and 40 MiB of PSS, where
cba8f12 took 0.14 and 32. A profile before the 20 steps had 31% in the heads (13% in the kernel's fit), 26% in the
steps, 26% in the mesh loop and 14% in HTTP. No function stands out. The steps are nearly all PyTorch's overhead, so
recording them as a program is the largest gain left.

## Refused requests in a fleet without faults

`district` at `--speed 2`, seed 201, had one `availability` violation on 8 cores. With the failed replies logged, and fewer cores:

| cores | nodes that refused requests after round 0 | with the first job before the epoch |
| --- | --- | --- |
| 8 | 1, until 1.04 | 0 |
| 5 | 9 | 0 |
| 3 | 53, three of them until round 5 | 0 |

All were 503 from a node without a first model. Every node had waited for the epoch with its samples, and then all started the
costliest job at once: 0.2 core-seconds, and 1 for a rooftop. Now only the commit waits. **Wrong guess:** that the first job could
skip its steps. The first entry takes that update, and the election its label count.

On 3 cores one node also timed out for a round. Its requests waited for a recording, whose thread had the trainer's niceness.

## Checking the programs

A differential test drew sensors, encoders (MLP, CNN, variable length), blends, models of an earlier configuration, restarts, dtypes,
1 to 33 rows, and NaN, infinite, huge and subnormal values. The executor was built with AddressSanitizer and UBSan, which reported nothing.

- **It found wrong answers**, 77 in 92 fleets, off by up to 0.35. A program for incomplete readings was recorded without masks if the first
  row of its request was complete. It passed its check if that request's missing reading came after row 8, or was only large.
  After the fix, 280 fleets and about 230,000 calls had no difference above 0.0001.
- An encoder that mixes rows (`batch_first=False`) would answer from other requests of its batch. A new fleet refuses it. Adapters are not checked.

The adaptive admission limit went at the same time. A fixed bound on a batch's requests and FLOPs needs no clock, and has four constants fewer.

## The CPU time of a round

`district` on real processes, seed 1, 30 rounds on one 8-core machine. The figures are a thread's CPU time around each function.

| ms for each node and round | before | after the first row below |
| --- | --- | --- |
| local steps | 56 | 25 |
| the rest of the job, mostly the heads | 46 | 76, with a third kernel |
| mesh loop | 48 | 49 |
| HTTP | 17 | 14 |
| storage | 3 | 4 |

**Wrong guesses:** the checkpoints take 3 ms, recordings 0.4, and the flood's timers 2.5. The mesh loop has no large item: its 40 datagrams take
0.6 ms each, four times as long as with warm caches.

| change | gain by itself |
| --- | --- |
| the objective's gradient written out, and a plain MLP's passes in NumPy | A small node's step took 3.2 ms. The first made it 2.5, and both 1.0. A rooftop's went from 15 to 10. |
| a square as a product, not `powf` | 2.8 of the 3.8 ms for reloading one program of a rooftop |
| programs of 1 and 4 rows, without 8 | One recording and one reload fewer. A row of a large batch takes 29 us in place of 25. |
| a cached response header, and one check of the values | 2 of 28 us a request, and four releases of the GIL a pass |

- Over 300 steps of training, the gradients stayed within 0.0004 of autograd's. Recording the step as a program was not built. It would
  take about 65 ms for each new row count, and keep 2 MB of activations.
- `torch.autograd.grad` imports SymPy if it gets `grad_outputs`, which takes 1 s.
- Prefetching the panels gained 5 to 15% with cold caches, and was left out.
- **Training is chaotic.** A change of 2e-7 in the initial weights failed one of three tests in 4 of 8 runs, on the old code too.
  They now use the mean of the later rounds' weights.

With the heads' own savings a node took 141 ms: 50 in the mesh loop, 48 in the job, 25 in the steps and 14 in HTTP. At 1776d29, on a busier host,
it took 162. **The 100 ms are missed.** Half the datagrams, and heads that are not refitted in every round, would be needed.

## The loaded fleet again

- A fixed delay of 50 ms after a lease timeout put the p99 over 50 ms by itself. Batches are now spaced by 50 ms for each round of the latest
  wait for a core. A node with few requests seldom notices, and one with 500 a second makes 850 to 1,500 passes in a round in place of 3,900.
- A node loads a new model at its commit, not at the next request. That request was 1.5% of those of a node at 9 requests/s.
- On a saturated machine most jobs reached the lease's timeout together. A node may now use more leases the longer it waits.

These were measured together. The variants below ran on one machine with all ten busy nodes, which is past saturation. Hosts differed
more than variants: the same code gave the busy nodes a p99 of 108, 166 and 1,328 ms. So none was kept.

| variant | busy nodes' p99, ms |
| --- | --- |
| leases for half or three quarters of the cores at first | 2,332; 1,961 |
| a GIL switch interval of 2 ms | 215, 279 |
| that, and the executor keeps the GIL | 117 |

`sheafmesh cluster scenarios/city-1000-load.toml --seed 201 --hosts ...`, cut to 20 rounds, on six 8-core machines, one run each. The references
were not trained, so the rounds are those to a mean score. No run had a failed request or an `availability` violation.

| run | p99 of the busy group, ms | the other groups | rounds to 82, 84 and 85 | simulated |
| --- | --- | --- | --- | --- |
| de84dc4 | 38 | 17 to 36 | 11, 15, 18 | 11, 14, 16 |
| 1776d29 | 112 | 18 to 56 | 9, 12, 15 | 8, 11, 12 |
| 1776d29, the machine with six busy nodes loses power in round 7 and serves again from 14 | 29 | 17 to 25 | 11, 17, 19 | 8, 11, 12 without the loss |

The p99 is met in two runs of three. The miss is in rounds 2 and 3, when every node fits its kernels and records its programs. The rounds are within
1.25 times the simulated ones, except with the power loss, where they are 1.4 to 1.6 times those of a simulation without it.

## 10,000 requests/s again

The roofline for one row is 22 us in the kernel and 12 in the program, or 29,000 requests/s on one core. Python adds 25 us, and uvloop the rest. A busy host
doubles the program's time: four rows took 47 us in one minute and 94 in another. The HTTP thread is then saturated even between jobs.

| `prediction_latency.py --no-faults --client encoded` | p99 at 10,000 requests/s, ms |
| --- | --- |
| before these changes | 56, 70, 194 |
| after them | 66, 78, 88, 98, 108, 143 |
| a GIL switch interval of 0.02 or 1 ms | 89; 83 |
| the executor keeps the GIL, with intervals of 0.2, 1, 5 and 20 ms | 46; 64; 81; 54 |
| that, with a long interval only during a batch | 136 |
| all reads of an iteration without releasing the GIL, through a second epoll and ctypes | 48, 79, 87 |
| a third program of 8 or 16 rows | 77; 50 |

**It is missed**, and no variant is outside the noise. Panels aligned to cache lines gained nothing. A server that reads on another core without the GIL, such as
Granian, is the next thing to try. It would replace both request paths, and was not measured.
