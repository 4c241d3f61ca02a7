# Publishing changes through the mesh

## Problem

A change took a copy and a restart on each node. The operator can reach only one.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What a manifest holds | The whole fleet definition, each node's keys, its links if they differ from its first enrolment, and the [encoders' histories](bugs/undo-forces-unproven-encoder.md) | The whole inventory: about 600 kB at 12,000 nodes. Differences between manifests: a node that missed one could not apply the next. |
| Where it applies | An overlay beside `identity_file`, which `load_node_config` reads | Rewriting the node's files: they may be read-only. |
| Files against a manifest | The manifest wins | The newer wins: a node that was enrolled during a canary would keep the canary. |
| How it applies | A new driver in the same process, while the old HTTP server answers | `exec`: the node is silent while PyTorch imports. Changing a live node: every package would need its own reconfiguration. |
| Verifying files | Each block holds the hash of the next | One hash: nothing can be passed on before the end. A list of hashes: 41 kB in the manifest for 45 MB. |
| A canary's log | All nodes relay both logs, from digests and layouts in the manifest | Connected groups only: an operator does not choose sites by topology. |
| A cut-off | Revert, and try again after doubling intervals | One final revert: a partition during the trial would leave the node behind for good. |

None of the rejected options was built, so they have no measurements.

The intervals of `AgentParameters` are reasoned, not tuned. A link times out after 3 rounds, and a restarted node is silent for one, so 12 rounds leave a
neighbour time for its own reload and an outage. A reload waits for the neighbours to confirm the manifest, since it would otherwise interrupt the flood.

## The transfer

[The streaming transfer](streaming-transfer.md) has since replaced this one.

Rounds until 99% of `district` has 2.25 MB at 100 kbps, on seeds 1 and 2, by `benchmarks/control_plane.py`:

| change | rounds | kept |
| --- | --- | --- |
| A sender serves its requests in turn | 110 and 147 | |
| It serves the latest block first | 108 and 123 | yes |
| A gap is requested again when the block's last chunk arrives | 76 and 89 | no: reordering made it send chunks twice |
| The same 0.025 rounds later, from the next source; from the same one | 88 and 105; 78 and 99 | the latter |
| The immediate request, with timeouts of 0.1 to 0.4 rounds, for 0.25 to 1 | 71 and 83, with 5% more bytes | no: without a file budget, chunks are 0.25 rounds apart |
| The same, and another source after each block | 73 and 85 | no |

The guess that a source's fan-out was the limit was mostly wrong: waiting for lost chunks was. Now the busiest nodes send their whole file budget.

45 MB at 12,000 nodes was not run: it is 500 million datagrams. Ten times the 164 rounds of 4.5 MB at 1,000 nodes, measured before the last change of the retry, would be 4.6 hours.

## On 100 real processes

An independent model followed the manual on 100 nodes with 5 s rounds, through one of them. It killed five, and twice stopped a bridge to nine more. A setting reached the 87
reachable nodes in 27 s. A canary, its abort, an added node and a promotion worked, and all nodes had the latest manifest 40 s after the heal. It did not try weights files there.

## What failed

The first canary put the other revision's log among the node's encoder digests. A canary node then loaded the stable log's records as its own, and sent entries that its
neighbours could not decode. Only the engine now knows those logs.

A reload first replaced the whole HTTP server, which reset any connection that was open at that instant. A test caught it only in CI. Now only the
application behind the connections changes.

We had expected the fault search to need a rewrite of `ManifestAgent` without I/O. It needed only an injected clock, generator and thread call: the coroutines then
finish in one step, on real files. Of seeds 0 to 43, two failed because the search itself froze the buses' links; both pass since.

## Open

- `ingest` with a copy of a running node's `node.toml` writes beside that copy, with exit status 0.
- In a canary, `rollout status` shows the served mixture's live score beside the new digest, and no `gain`. It also omits how many nodes are enrolled.
- The first `status --mesh` after a reload waits 6 to 11 rounds without a message.
- `enroll` still copies each weights file into every node's directory, although only holders need it.
- A node that is deployed afresh during a published rollout has no `fleet.earlier-*.toml` unless `enroll` wrote one.
- Nothing shrinks `nodes` in the manifest. At 256 KiB the operator must redeploy the nodes, and delete `baselines.json` and the manifests.
