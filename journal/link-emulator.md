# The link emulator and fault injection

## Problem

`cluster` must put lossy, rate-limited links between real processes, count every byte independently of the nodes, and
inject power cuts and crashes. It has no root, a node must not know that it is in a testbed, several clusters may share
a machine, and it must carry 1,000 nodes on one machine and 12,000 on many.

## Addressing

The link model keeps its state by sender (one uplink queue for all of a node's links), so the emulator can be split
across processes only by sender. It must also learn each datagram's sender and receiver without opening it. These
options were compared on paper; only the last was built.

| option | why not, or why |
| --- | --- |
| Network namespaces and `tc netem` | Needs root, and gives no access to payloads for the privacy check. |
| One proxy port per receiver | The socket's owner sees all senders to that node, so the split is by receiver and the uplink queue would be shared between processes. |
| One proxy port per directed link | About 6,000 ephemeral ports at 1,000 nodes, more with buses, and a table to distribute. |
| One wildcard socket with `IP_PKTINFO` | Listens on every interface. One receive buffer, 208 KiB by default, for a whole slice's bursts. |
| **A loopback address per node, a port per slice** | The source address names the sender, the destination address the receiver, and the port the emulator. No table, and one reserved port per slice keeps clusters apart. |

A sender's datagrams to different peers arrive on different sockets and can be read out of order. The link model gets
the running maximum of their times; the budget gets the true ones.

## Budget accounting

A node fills a sliding window to the last byte (the largest round seen is exactly 32,000), so stamping a datagram when
the emulator reads it would turn any lag into a false violation. `SO_TIMESTAMPNS` on loopback is taken inside the
sender's `sendto`. With it, `district` at 5x speed on 32 cores with a load average of 180, where the p99 prediction
latency was 2 s, still had no round above 31,195 bytes. Receive-buffer overflows would hide bytes, so they are read from
`SO_RXQ_OVFL` and recorded.

## Power cuts

SIGKILL leaves the page cache, so it cannot find a missing `fsync`.

| option | why not, or why |
| --- | --- |
| SIGKILL, and argue that SQLite syncs every commit | Assumes what the test should check. It remains the fallback on old kernels. |
| `LD_PRELOAD`, or a SQLite VFS shim | Nodes are forked, not executed, and a shim puts test code on the node's write path. |
| FUSE or `dm-log-writes` | Needs root or a native dependency. |
| **`cachestat` after the kill** | The kernel says which pages are unsynced, with no help from the node. |

The old content of a dirty page is unknown, so it is zeroed. That would be harsher than a real power loss for a page
that holds the end of one synced write-ahead-log frame and the start of an unsynced one. So the first page of each dirty
run is kept. With the real store nothing is usually dirty: 0 pages for 20 or so nodes in `all-faults`.

## Crashes during a checkpoint

A commit takes about a millisecond, so a watcher that reacts to inotify would usually kill after it. dnotify lets the
watcher choose the signal and its receiver: with `F_SETSIG` = SIGKILL and `F_SETOWN` = the node, the kernel kills the
node in its first write of the transaction. It is always the first write; the simulator covers the later crash points.

## What real processes found that the simulator did not

A wiped node starts its first round at boot, and its samples arrive over HTTP about 0.15 rounds later. That round had no
labels, and the next came after the one-round limit, so 2 of 10 wiped nodes answered 503 too long (`all-faults`, 100
processes on three machines). The simulator hands over samples at the instant of boot. A node now trains on its first
samples at once.
