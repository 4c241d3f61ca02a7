# A serving process

## Problem

In 0.4.0 a killed node was silent for 6 s or more, most of it PyTorch's import and the first job. Its HTTP thread also rebuilt and checked each
round's model, which gave a training node with 80 labels a p99 of 15 to 39 ms at 1,000 requests/s. A prototype without tokens, TLS or metrics
separated the two causes: preparing the model on another thread gave 3.2 ms, and a process of its own 1.5 ms.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning, or by the prototype's figures.

| question | chosen | rejected |
| --- | --- | --- |
| Which process is the parent? | A supervisor that holds the port and has imported the server, so a new server is one `fork`. | The trainer or the server: systemd and containers end the child with the parent. A server started with `exec`: NumPy and aiohttp take over 0.5 s to import. |
| Where is the model? | In a `memfd`, whose descriptor stays in a socket's queue. A new server reads it with `MSG_PEEK`, even from a paused trainer. | A file on flash in each round. `/dev/shm` would outlive the node and its deletions. |
| What answers a format that no client has sent before, without a trainer? | One general program: float64 inputs, all sensors, masks. It needed NumPy versions of the operators that PyTorch ran inside programs. | A program for each subset and dtype. ONNX Runtime: 170 to 460 us for a row of the MLPs against 35 to 85, and 7 to 14 s for each export. |
| User code that cannot be recorded? | The trainer answers over a socket. | A second PyTorch in the server, for about 300 MiB. |
| The `/v1` routes? | The server passes them to the trainer's aiohttp application. The trainer confirms a connection before it gets the request, so a timeout has changed nothing. | A second port changes the API. |
| Large requests? | PyTorch first, and a program after 0.25 s. | Always a program, which was built first: a pinned model's 200 rows then differed by 9e-6 between two calls. |

## What failed

- **A wrong answer in the module.** The general program assumes that a sensor which is left out equals one that is NaN. Its test found a row that differed by 0.1:
  a mixture's member was dropped if its weight for the request's sensors was 0, although a row with fewer readings gives it the default weight. That is fixed.
- The supervisor first restarted a child after any exit status but 1 and 2. A user's module that exits with 0 at import then looped forever.
- A status request first forced a slow model out without programs after 2 s. Polling would thus have moved predictions to a slow trainer. Only a server thread still does that.
- A request with an id that came before the trainer's first publication got 503 without being kept for feedback. Waiting for that publication still timed out under load,
  and a node looked live before it exited on a bad configuration. The ports now refuse connections until then.
- A restarted trainer reported its new rounds while the previous model still answered. The status now has no later round than the published model.
- That trainer's first publication also dropped the previous model from the mailbox, so a server that was killed next answered 503. It now keeps that model.
- gRPC bound its own port, and a client's backoff made a kill of the server a gap of 1 s. The supervisor now holds the port, and the server relays its bytes to a Unix socket.
  Five kills gave gaps of 0.10 to 0.11 s, and one failed call each.
- The first model waited for its programs, which kept a restarted node at 503 for up to 1.7 s. The trainer now answers meanwhile.
- Images with their channels last had no general program, because the kernel of `group_norm` needed a contiguous result.
- The timeouts of a shutdown added up to over 5 s under load. The supervisor now has deadlines for both children.

## Results

`benchmarks/serving_targets.py`, seed 101, 3 s rounds, phases of 9 s, the node on two cores of an AMD EPYC virtual machine. It is **one run each, not three,
on a machine with a load of about 60 on 32 cores**, and the generator shared a core with both neighbours. Even without overload, the generator's own p99 delay
was 2 to 6 ms, which the latency includes. No answer was wrong or unchecked, and no request failed.

| case | 0.4.0 | serving process | target |
| --- | --- | --- | --- |
| 80 labels, 1,000/s: p50; p99 in ms | 0.46; 114 | 0.45; 5.4 | p99 of 2: not shown |
| Built-in CNN on 45 x 80 synthetic images, 100/s | 1.9; 13.9 | 1.3; 4.9 | p99 of 6: met in this run |
| 2,000 labels, 5,000/s | 4.5; 96 | 0.46; 9.9 | |
| 2,000 labels, answers a second of 15,000 | 8,990 | 11,780 | 15,000 at a p99 of 5 ms: missed |
| PSS of all processes, MiB: 80 labels; CNN; 2,000 labels | 242; 334; 332 | 293; 384; 441 | |

With seed 102 and phases of 6 s, the node with 2,000 labels had a p99 of 11.8 ms at 5,000/s, and saturated at 9,490. The longest gap at 100 requests/s was 0.063 s
with a kill of either process, and no request failed. Triton's Python backend, on the same programs and cores, saturated at 4,090. That comparison was not valid:
all of Triton's answers failed the check. [The server's throughput](serving-throughput.md) has the cause, and the later work.

A lone node with a ResNet-10 of 4.9M parameters, 600 synthetic frames and about 10 requests/s peaked at 917 MiB of PSS in its first 8 rounds. The RSS was 955 for the trainer,
86 for the server and 71 for the supervisor, whose sum of 1,113 counts shared pages repeatedly. Peers and earlier models add to that, so 1 GiB is not shown for a fleet.

## A kill of the supervisor

That kill ends all three processes, and answers stopped for the 11 s that a new trainer takes.

| option | verdict |
| --- | --- |
| The server outlives the supervisor | systemd and containers kill it too, and a killed node would keep its port. |
| A further parent process | It only moves the problem. |
| The model in the data directory | It adds a megabyte or more to each round's writes, and a further file to each erasure. |
| **A copy of the last publication in `/dev/shm`** | The first answer came after 0.6 to 1.1 s. The objection in the first table is met by an expiry, and by each command that opens the store for writing. |

The first version accepted the file beside any store of at least its round, for 10 rounds. A run with `--single-process` in between then made the round go back, and an outdated disk answered at once.
The store must now have exactly the round that the file names, and the file expires after 2 rounds and 5 s.

## Open

- Requests that need PyTorch wait for a restarting trainer, so they miss the gap of 0.5 s. With ResNet-18, the first answer after a kill of the supervisor took 8.4 s.
- A killed server loses the request ids, and the calibration of beam sets.
- No test covers the rows that go to the trainer's reservoir, a write that a reload interrupts, or a certificate's renewal for gRPC. gRPC's latency was not measured.
- A row without any usable reading can get another prior from the general program than from PyTorch, if a member of the mixture lacks one of the node's sensors.
- The dashboard's CPU and memory panels show only the trainer.
