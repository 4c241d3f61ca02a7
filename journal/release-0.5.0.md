# The checks of release 0.5.0

## Audits

A model that wrote none of the code listed [the promises](../audit/promises.md), added the schedule `operate`, and ran the audits.
Every run is listed, and none was repeated. **The target, that `run`, `changes` and `shard` pass on three fresh seeds, is missed.**

No run lost an acknowledged sample or feedback, restored a deleted one, gave two answers under one version, or exceeded the budget.
In `operate`, every manifest reached every node and none went back, and the aborted canary stayed withdrawn.

### On the last candidates

Another model that wrote none of the code ran these, two at a time. Each had 8 cores of its own, a fresh seed and the default round. Other checks filled the other 16 cores
of the virtual machine; *load* is its 5-minute load average at the run's end. fa179fed removes the input noise of MLPs. The shards were three processes on loopback, without a loss of power.
`changes` and `shard` did not run with seed 813, for lack of time. [Nine further runs](busy-node.md#audits) preceded these, of which four passed.

| schedule, seed | commit | load | failed checks (violations) | largest drop of a node |
| --- | --- | --- | --- | --- |
| `run`, 811 | 48ebe7ee | 76 | `wrong_clock` (2) | 1.8 |
| `run`, 812 | 48ebe7ee | 35 | `availability` (1), `wrong_clock` (1) | 1.1 |
| `run`, 813 | fa179fed | 26 | None | 1.9 |
| `changes`, 811 | 48ebe7ee | 53 | `progress` (3) | 1.3 |
| `changes`, 812 | fa179fed | 27 | None | 1.3 |
| `shard`, 811 | 48ebe7ee | 49 | None | 1.8 |
| `shard`, 812 | 48ebe7ee | 34 | None | 1.4 |
| `operate`, 811 | 48ebe7ee | 66 | `progress` (2), `node_regression` (8) | 2.1 |

| failure | what the history shows |
| --- | --- |
| `wrong_clock` | A restarted node with three sensors still answered 503 after 1.03 to 1.13 rounds, against a limit of 1. In `run` 811 its clock was right. |
| `availability` | A restarted node refused one prediction about a round after its first status. A status request from 0.4 rounds earlier has `is_ready`; we did not trace that. |
| `progress` | Nodes with three sensors stalled for 2.5 to 3.0 rounds, against a limit of 2.5. Each served a mixture, and had recently started or reloaded. |
| `node_regression` | One node was 2.0 to 2.1 points lower, against a limit of 2, while it was late in 80% of its rounds. |

These resemble the known issues of [a busy node](bugs/busy-node-is-late.md) and of [score dips](bugs/score-dips-in-label-stream.md). We did not profile them.

### On the first candidate

Each run had 8 cores of a 32-core virtual machine, a fresh seed and the default round. Other checks filled the remaining cores; *load* is the machine's
load average. The runs span three commits, since two fixes landed meanwhile. The shards were three processes on loopback, without a loss of power.

| schedule, seed | commit | load | failed checks (violations) | largest drop of a node |
| --- | --- | --- | --- | --- |
| `run`, 511 | 1375c9a9 | 36 | `availability` (37), `progress` (2), `group_regression` (4), `node_regression` (27), `disagreement` (2) | 3.0 |
| `run`, 512 | b874faad | 84 | `node_regression` (1) | 2.7 |
| `run`, 513 | b874faad | 71 | `availability` (1), `progress` (69), `reconvergence` (11), `group_regression` (13), `node_regression` (27), `disagreement` (23) | 4.0 |
| `changes`, 511 | 1375c9a9 | 50 | `progress` (37), `node_regression` (102) | 3.5 |
| `changes`, 512 | b874faad | 78 | `progress` (67), `reconvergence` (3) | 1.6 |
| `changes`, 513 | b874faad | 79 | `progress` (93), `reconvergence` (3), `pin` (2), `group_regression` (10), `node_regression` (42) | 5.1 |
| `shard`, 511 | 1375c9a9 | 34 | `availability` (197), `node_regression` (53) | 3.0 |
| `shard`, 512 | b874faad | 72 | `progress` (8), `group_regression` (1), `node_regression` (69) | 3.2 |
| `shard`, 513 | b874faad | 73 | `progress` (23), `group_regression` (11), `node_regression` (21) | 4.0 |
| `operate`, 511 | 22dd64c9 | 58 | `progress` (167), `reconvergence` (24), `group_regression` (19), `node_regression` (101) | 5.2 |

| failure | cause | state |
| --- | --- | --- |
| Both regressions | Mostly [dips under a stream of labels](bugs/score-dips-in-label-stream.md); we did not trace each. In `run` 511, a restored node lost 3.0 points while its outdated encoder had a weight of 0.16. In `run` 512, the one violation is a wiped node's first round. | Open. |
| `progress`, `reconvergence` | A busy node with three sensors takes about 3 rounds of 1.25 s for a job. In `operate` 511 all holders had one sequencer within 2.2 rounds of each heal, but that node was almost never in sync. | Open; see the CPU times below. |
| `disagreement` | In `run` 513, whose busiest node was late in two thirds of its rounds, copies disagreed by up to 0.34 against a threshold of 0.05. In `run` 511, two holders were at 0.068 and 0.088. We did not isolate that cause; it resembles [a known issue](bugs/copies-disagree-at-bound.md). | Open. |
| `availability` at 1375c9a9 | A restarted node's first model waited up to 1.7 s for its programs. | Fixed in b874faad. |
| `availability` in `run` 513 | One prediction, just after a restarted node's first answer, had none within 5 s. The status was also silent for over 6 rounds. | Open; not traced. |
| `pin` in `changes` 513 | The busiest node was late, once by 8.4 rounds, and answered neither the pin nor the unpin within 5 s. | Open. |

### Before the release candidate

These runs had 5 cores, which the audit itself fills, so most had late nodes. Two had rounds of 2 s in place of 1.25 s.

| schedule, seed | commit | failed checks | largest drop of a node |
| --- | --- | --- | --- |
| `run`, 501 | 5c5fd2d4 | `availability`, `progress`, `reconvergence`, `disagreement`, both regressions, `peer_list`, `bad_start`, `wrong_clock`, `encoder_versions` | 2.4 |
| `operate`, 501 | 441eefd2 | `rollback`, `availability`, `progress`, `reconvergence`, both regressions; `revert`, by a timeout of its request | 6.2 |
| `changes`, 501, 2 s | dc329f28 | `availability`, for one request; both regressions | 3.2 |
| `operate`, 502, 2 s | 38a0ee25 | `availability`, `progress`, `reconvergence`, both regressions | 3.0 |
| `shard`, 501 | 6036b0c0 | The same | 11.9 |
| `operate`, 503 | 55b3b3cf | We stopped it early. Until then: `progress`, `reconvergence`, `node_regression` | 2.4 |

In `run` 501, the audit took a live server for a started node, so its probes began too early. It now waits for a status. The runs found these bugs, which are fixed:

- After a trainer's kill or a reload, the status reported round 66 while the server still answered with round 51.
- A server that was killed while its trainer caught up came back without a model.
- In a rollout, the replaced model's weight jumped from 0.52 to 1, which cost 2.3 points.
- A false correction of an antenna cost a node 11.9 points, after its neighbour had stored wrong labels.

They also showed that **a node needs more CPU than in 0.4.0**. These are CPU seconds in a round of 2 s, for three nodes under the audit's load, from single runs.
The first two ran side by side. The serving process's author measured the third.

| commit | one sensor and task | two sensors and tasks | three sensors, two tasks |
| --- | --- | --- | --- |
| 0.4.0 | 0.61 | 0.80 | 0.92 |
| 38a0ee25 | 0.88 | 1.83 | 1.96 |
| 3ac64f16, which compiles fewer programs | 0.85 | 1.45 | 1.42 |

At 5c5fd2d4, two nodes from `enroll --tls` refused plain HTTP, and served predictions, feedback, `ingest`, `publish`, `status --mesh`, `status --fleet` and `models revert` over HTTPS.

## A refusal after a cut-off start

In the checks of 0.4.0, a node answered after a cut-off start and then refused for two rounds when its link returned. That is deterministic.
Five leaves of one hub ran as real processes at 5c5fd2d4, with rounds of 1.5 s. Each was down for over 10 rounds, and then started without a link.

| the link returns after | first answer | 503 again |
| --- | --- | --- |
| 2.5 rounds | 1.6 | from 3.0 to 4.6 |
| 4 | 1.6 | from 4.9 to 7.5 |
| 5.5, 7, 10 | 1.6 to 1.9 | never |

A node that reaches nobody serves its intact disk after 1.5 rounds. If it hears a ready holder that is over 2 entries ahead before its timeout of
6 rounds, `Readiness.observe_mesh` ends that, and the node catches up first. It is no longer cut off then, and its disk is outdated, so the
[rule of readiness](../docs/guarantees.md#readiness) applies, which states this case. `operate` checks that a link which returns after the timeout interrupts nothing.

## Upgrades

A model that wrote none of the code ran the checks of this section and the next, on cores that other jobs shared.
`benchmarks.fleet_upgrade.stored_state` upgrades three running nodes with pip, by the changelog's steps. They have files with and without ids and, from 0.2.0 on,
deletions, relabellings and a pin. It then uses the earlier client, ingests grown logs, runs `upgrade` and `publish`, and wipes a node. The runs at 5c5fd2d4 had no wipe.
*User code* is two encoders, an adapter and a task that follow the manual of 0.4.0. Every run that reached its upgrade is listed.

| from | to | seed | largest drop, against a limit of 2 | samples, deletions, pins and rounds |
| --- | --- | --- | --- | --- |
| 0.4.0 with user code | 1375c9a9 | 201 | 0.9 | kept |
| 0.3.0 | 1375c9a9 | 201 | 0.3 | kept |
| 0.2.0 | 1375c9a9 | 201 | 0.5 | kept |
| 0.1.0 | 1375c9a9 | 201 | **3.8** | kept |
| 0.4.0 with user code; 0.3.0; 0.2.0 | 5c5fd2d4 | 101 | 0.3; 0.1; 0.1 | kept |
| 0.1.0 | 5c5fd2d4 | 101 | **2.6** | **five rows stored twice on each node** |
| 0.4.0; 0.3.0 and 0.2.0 with user code | 73c42c14 | 102 | 0.2; 0.7 and 0.1 | kept |
| 0.1.0, twice | 73c42c14 | 101 | **3.5**; 1.0 | kept |

**A fleet of 0.1.0 fails the limit on accuracy in three runs of four.** The node with 80 labels is upgraded last, and trains alone until then. In the run on the candidate, it
fell from 90.9 to 87.1 while it still ran 0.1.0, gave 91.1 after its upgrade, and soon 93.2. In the run that passed, its first answers under 0.5.0 were 0.7 points lower, for about five rounds.

The duplicates were new rows without ids that a client of 0.1.0 had sent, in float32. The later runs in the table left that use out. A node now recognises that client's ids, and compares such rows in float32 like those that 0.1.0 had stored, so the benchmark sends them again. One real node and the client of 0.1.0 confirmed that. The opposite order still stores rows twice: the node has no float32 hash of a row that a later client sent first. The changelog forbids it.

Not run: the benchmark of 20 nodes, an upgrade of running nodes in an open rollout, and any upgrade to a commit after 1375c9a9.

## Installation, the demo and the manual

| check, in a fresh clone of 1375c9a9 | result |
| --- | --- |
| `make demo` on two idle cores, with no cached reference | Passes in 157 s after the installation. Release 0.4.0 took 116 in its own checks. |
| The same, twice before that, on two cores that other jobs filled | **Both fail:** 6 `availability` violations; 24, and no heal. |
| The README's two `pip` commands | They install 0.5.0 with its C library. PyTorch's download page was out of reach, so pip took a local file. |
| 0.4.0 from a git URL, then `pip install --upgrade` from another | It adds the new dependency, and the example of `docs/operations/deployment.md` runs. |

The operator's examples of the README and the manual ran in order on two real nodes. Two failed because an earlier example had used their id or readings, and pass now. On full cores, the first request once got 503 after the example's 30 s.
The manual's `simulate`, `cluster`, benchmark, systemd and GPU commands were not run in this check.

### A new user's checks

A model that wrote none of the code ran these once, on two to four real nodes at a5e00e82.

| check | result |
| --- | --- |
| gRPC with tritonclient: dtypes, outputs, limits, TLS, a token and a reload | Its answers and errors match those of HTTP. An unknown request parameter was ignored by both. |
| Feedback across eight kills of the server, the trainer or the node | None of 2,118 acknowledged rows was lost or changed. |
| A running node's backup, restored 560 rounds later | It has its 847 samples, and catches up before it answers. |
| A simulated nightfall on DeepSense 6G frames, with 4 labels a round | `shifted` and its alert appear and end. **`is_out_of_distribution` ended after 4 to 8 labels,** at a score of 8 to 26. Since 3ec6b0c6 it holds until the score is 89. |
| The alert rules in Prometheus 2.34 | All 23 evaluate, and six fired. **`SheafmeshPredictionsFailing` fired two minutes after a start had ended.** It now waits 5 minutes. |
| `examples/radio_loop`, seed 701 | `beam_set` covers 94.2 to 97.3% in the second halves. |
| 51 variants of a sample file, and 65 of an inventory | None is misread, and each refusal names its cause. |

## Fault seeds

Only 390 of the 1,000 fresh seeds from 950000 on ran, at 1375c9a9, b874faad and 882e215c. A fifth of them had publications. Six failed:
[five that are open](bugs/five-fault-seeds-fail.md), and
[seed 950120](bugs/wiped-node-lacks-replaced-definition.md), which 882e215c fixes. No audit ran after that fix. Before the candidate, 80 seeds from 940000 on passed.

## The outside reproductions

At b874faad, with about one core each, 174 of the 185 later ones and 41 of the 44 earlier ones pass as they are. Those that limit a process's memory or reads
see only the supervisor. The three of them pass with `SHEAFMESH_SINGLE_PROCESS=1`. The changed copies below ran before the candidate.

| scripts that do not pass as they are | cause | result |
| --- | --- | --- |
| `failed_pin_applies_after_kill`, `refused_deletion_applied_after_restart` | They inject their fault into the supervisor. | Pass in a single process. |
| `moved_directory_breaks_pin`, `pin_fails_after_rollout_cleanup`, `in_place_encoder_corrupts_fp32_answers` | Their encoders need a declaration. | Pass with it. |
| `restart_discards_antenna_correction`, `retained_model_ignores_rotation_report` | One label no longer corrects a turn. | Pass with two. |
| `fbgemm_removed`, `trace_code_head_sensor` | An internal signature changed. | Pass with the new one. |
| `equal_rows_of_two_files_are_merged`, `small_correction_skipped`, `change_discards_blend` | They presume rules that were replaced. | [Tests](test-review.md) cover the first and the last. |
| `hub_leaves_never_catch_up` | Its 46 nodes did not start on one core. | Passes on eight. |
| `private_copy_keeps_corrected_labels` | It scored 41.8 against 62.0. Its four nodes with rounds of 0.5 s shared one core, which is the likely cause, and is not confirmed. | Passes three of three times on more cores. |

An earlier run at 5c5fd2d4 found two regressions, which are fixed: a node did not start under libfaketime, and it was live before it had accepted its configuration.

## Faulty nodes

On real processes at 882e215c, 5% faulty nodes cost `district` 0.03 points (seed 514), with no violation. In simulations at 60270ec2, a faulty rooftop cost 0.53 and 0.31
(seeds 312 and 511), and the same rooftop switched off 0.21 and 0.43. Seed 312 had cost 1.26 before. Two faulty sequencers, which had cost 1.32, and the new case `relays` were not run.

## The second candidate's other checks

Of 349 fresh fault seeds from 980000 on, at 48ebe7ee and fa179fed, 1 failed (980189). Of 120 fault-free fleets from 210000 on, seed 210114 failed.
Both ran with [a fix that is now withdrawn](bugs/narrow-encoder-displaces-readings.md).

At 48ebe7ee, 171 of the 185 later reproductions and 41 of the 44 earlier ones passed as they are. Two more need the git history, and pass with it. One found
[a false refusal of an encoder](encoder-manifest.md#constants-that-the-first-layers-input-does-not-show), and passes since its fix. The rest are among
[those above](#the-outside-reproductions), and their changed copies were not run again. Nor were the upgrades of running fleets.
