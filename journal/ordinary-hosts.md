# Ordinary hosts

Each problem was reproduced on real processes at 20a7c9b, and its reproduction now passes. The rejected options were not built.

| problem | decision | rejected |
| --- | --- | --- |
| A full log pipe blocks the HTTP thread and SIGTERM. | A daemon thread writes to the descriptor. Beyond 1,000 queued records, new ones are dropped and counted. | `QueueListener`: its handler blocks while it holds locks that the interpreter takes at exit. `O_NONBLOCK`: the flag is shared with the parent process. |
| Replies leave from the primary address, and the peer's NAT drops them. | `IP_PKTINFO`: reply from the address to which that source last sent, until the link timeout or a failed send. | A socket for each address: floating addresses come and go. |
| `fsGroup` gives secrets mode 660, which was refused. | Accept a group of the process in which the host lists no other account. | Any group of the process: it may be `users`. |

A directory service that does not enumerate its accounts hides a group's members, so such a file is accepted.
A `print` in users' code can still block its own thread.

## Further decisions

These had no reproduction; `tests/runtime/test_lifecycle.py` checks them on real processes.

- **The 32-bit counter.** At 2^31 datagrams the process starts a new driver, as for a manifest. A new boot id inside a live node would need its own protocol.
- **The watchdog** is fed through both event loops. It ignores the training thread: a slow job would otherwise be killed in every start.

## A small path MTU

Behind a relay that dropped packets above 1,124 bytes, the link stayed up and no full chunk arrived. With reports in the hellos
(`mesh/mtu.py`), the follower was out of sync in 4 of 25 rounds after the MTU fell (real processes, one run).

| option | outcome |
| --- | --- |
| A setting | Not built: the operator of 12,000 links does not know each path. |
| The free header flag | Not built: one bit cannot tell 1,100 bytes from 1,200. |
| A field in every datagram | Not built: a hello's 4 bytes per round suffice. |
| Padded probes on every link | Not built: 1.2 kB for each link and test. Real traffic is the probe, until it fails. |

## A read-only root

The node already ran. `export` failed, since PyTorch's compiler needs a temporary directory at its import, and so would any encoder that imports it.
SQLite needs one to convert an earlier database. Both now fall back to the node's volume (`tests/runtime/test_read_only_root.py`).

## CPU quotas

Linux stops a whole cgroup once its quota is used, whatever the priorities. The trainer now pauses after every 4 ms of CPU time, so that it takes 70% of the quota.
A script emulated a quota of 50 ms per 100 ms by stopping the node's processes. With two sensors, 1,000 labels, 2 s rounds and 100 requests a second, for 16 s each, alternately:

| | p99, ms | rounds served |
| --- | --- | --- |
| Without pauses | 55.4, 55.3, 56.1 | 9, 9, 8 |
| With pauses | 4.6, 5.7, 5.5 | 9, 8, 7 |

## Open

- No real cgroup was used. The reading of `cpu.max` is tested on copies of its files.
- A pause begins only after the current operator, so one that takes longer than the quota still stops the server. `--single-process` is not paced.
- The status does not show a link's lowered datagram size.

## Process 1

As a container's first process, the node handled only SIGTERM and SIGINT, and reaped no orphan. It now forks, and process 1 only forwards signals and reaps.
Reaping in the supervisor would have saved a process, but would not cover `--single-process`, where `waitpid(-1)` takes the children of an encoder's `subprocess` calls.
The tests use a real PID namespace. A signal that arrives while Python starts and imports the command line is still discarded.

`compute.thread_count` and the event loops' pools are now limited by the quota's whole cores. grpcio still sizes its own threads by the host's.
