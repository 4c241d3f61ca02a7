# What the audit found

`audit/` was written from the documentation alone, and checks a recorded client history against each promise.

| finding | outcome |
| --- | --- |
| One `model_version` gave two answers, when a first job ended in the next round or a node restarted within a round. | Fixed, later also for a boot with a wrong wall clock (`wrong_clock`). |
| A wiped node that was also cut off called its encoders in sync two rounds later. | Fixed: a node whose links are all down is not in sync. |
| A wiped or restored node answers for 3 to 6 rounds before it has caught up. | Kept. The alternative is a 503 for those rounds, and a node must answer one round after it starts. Such answers are flagged. |
| Single rounds at an accuracy of 0.1 to 0.4. | Fixed: a false alarm of the drift test (`drift.md`). |
| Replayed hellos that have no effect were not counted. | The documentation was corrected. |
| At the bound one holder served camera entry 42 and the others 43, after 15 rounds of agreement: disagreement 0.085 at 25cdf63, on a busy machine. Another run had 0.04. In 18 rounds of those two runs, some holder was an entry late in 5. | Kept, and stated as a limit. The check is unchanged. |
| On a full 32 MiB tmpfs, the first start committed and answered. Two more starts, with the disk filled again before each, answered 503 until space was freed. No sample was lost. | The reserve served one start; see [round-clock.md](round-clock.md#starting-on-a-full-disk) for the fix. |
| `attach` crashed after `--resume`: it took the old `nodes.json` for a running cluster, and the launcher then removed that file. | A bug of the audit. It now waits for a live process. |

Seeds 3, 4 and 5 pass all 22 checks at a2c911c, on a machine with idle cores. While 1,000 other node processes ran at a
higher priority on the same 32 cores, seeds 3 and 4 failed `progress` (29 and 42 stalls of about 3 rounds of 1.25 s), and
once each `availability` and `disagreement` (0.059). An earlier stall hit all 14 nodes of two separate runs at one
instant, so we attribute these to the machine.

## After the HTTP fast path and the new round numbering

Predictions gained a second code path, so the audit now sends 42 requests in nine framings and compares the replies.
We expected differences between the paths, and found none in about 1,200 comparisons per run. Of a burst of 400
requests, 84 to 122 got 429 and the rest their own answer. Restarts with clock errors of -5 s, -1 h and +1 h never
repeated or lowered a round.

Seeds 101, 102 and 103 pass all 25 checks at 38a8c08 and again at 807a3d1, on 4 idle cores. On three machines at 807a3d1,
with a real power loss at about round 32, all 9 client checks and the cluster's own report pass. The first attempt, at 38a8c08, failed `reconvergence` only
because one machine's clients had crashed (above).

Pinned to 3 cores of a busy machine, seed 1 failed twice just after all nodes were killed at once. One node's first
commit came 2.3 rounds after its start, and one sent 0.89 rounds after its start-up log line. Seven processes were
importing PyTorch on those cores. We attribute both to the machine, without proof, and the manual now asks for 4 cores.

## Review of replaced checks

The review planted bugs that a replaced check should still find.

| change | verdict |
| --- | --- |
| Memory benchmark: the applied-update table is judged by its limit, not its trend. | Weaker at first: it imported the limit from the store, so any retention passed. The benchmark now states it. |
| `entry_in_flight` instead of excusing every `reconvergence` finding. | Stricter, but it excused a planted holder that stayed one entry behind for ever (disagreement 0.116). It now needs equal copies within 3 rounds, and finds that bug. |
| More labels in a quarter of the fault schedules. | It changed the workload of regression seed 6449, and seeds 4 and 5 had left the quick test. Both are restored. |
| Credit for the latest update from the initial weights. | Accepted: a first update that is added twice is still found. |
| `lost_disk_and_wrong_clock`, `waiting_for_epoch`, `fault_within_bound`, the exemption for a start on a full disk, and deliveries recorded by mesh time. | Accepted: each excuses less than what it replaced, overall. After a later fault, `fault_within_bound` requires a common entry, and does not measure disagreement. |
| Latency benchmark: answers of 8 rounds per phase at 1e-4, instead of all at 1e-3. | Weaker for phases of over 8 rounds, where it can skip the round in which the encoders jump. |

## After the lag limit, the disk reserve and the concealed sector

Three new checks and three new cases of `bad_start` cover full-disk starts, sensor changes and other encoders. The sector's
position, the lag limit and the probes are encrypted or have no public field, so only unit tests cover them.

| commit | run | result |
| --- | --- | --- |
| bc670ea, as a control | seed 1 | Fails exactly `sensor_change`, `full_disk_start`, `fleet_mismatch` and `bad_start`. A first attempt crashed the audit, because a node exited during a probe; that is now recorded as a failed request. |
| 69b2730 | seed 1; three machines with a power loss | 28 of 28; 9 of 9 and the cluster's report. |
| da3b79e | seeds 101 to 103; three machines with a power loss | 28 of 28 each; 9 of 9 and the cluster's report. |
| da5f780 | seeds 101 to 103, at load averages of up to 49 on 32 cores | 28 of 28 each. |
| aeab4d5 | seeds 101 to 103 at once, pinned to the same 8 cores | 28, 27 and 26 of 28. They were not repeated. |

The failures at aeab4d5:

- `boot_silence`, seeds 102 and 103: one node each sent 0.86 and 0.84 rounds after its log line, at the first start, while
  seven processes were importing PyTorch. The silent round begins when the driver constructs the node, and the line follows
  the start of the HTTP server. The other seven runs of these seeds never fall below 0.98, so the gap is normally 25 ms or
  less; here it would have been 175 and 200 ms. The boot's instant is not recorded, so this is an inference from the code.
  No node sent within 2.5 rounds of its process's creation, so a restart could not double a round's bytes. The check is
  unchanged. Writing the line at the boot's instant would remove the gap.
- `disagreement`, seed 103: at the bound, two holders served position entry 41 and the other three 42 of the same term, which
  gave 0.055. Their entries had been up to a round late for several rounds. This is the stated limit.

The same source then ran once more, with 8 idle cores for each seed as the manual asks (cb55d9c): 28 of 28 on all three. That
shows that both failures need a starved machine, and mends neither.

Changes to tests since bc670ea: the checkers, the scenarios and the fault schedules are unchanged, and the quick fault test
gained two seeds.

| change | verdict |
| --- | --- |
| A neighbour corroborates a turn with 3 labels, from 10. | Weaker: 10 fail (22.6 points against a limit of 40), because a node that starts with five or more takes the turn to be old. Ten labels that arrive while it runs pass. That case is now tested, and the manual states the limit. |
| A new node's first report, with 3 labels from 10. | The same cause. Kept, since the test concerns the wait. |
| A partial drive gains from its neighbours, and a neighbour's weight exceeds 5, only with `shared_antenna_peer_ids`. Otherwise the limits are an error ratio of 1, from 0.6, and a weight of 0.5. | Weaker with default settings. It is the price of concealing the sector, and the manual states it. |
| The reserve's test, replaced by 30 starts on a full tmpfs. | Stricter, but skipped without user namespaces. It finds a reserve that is never released, and a log that is never reclaimed. |
| New tests of `edge_beam` and of the lag limit. | They find a missing filter on sending, one on receiving, and an ignored limit. |
| `central` gets its drift report at the exact row. | Accepted from reading: it is more information than before. We did not measure it by itself. |

## After readiness and promise 5

The audit's only accuracy check had been a floor of 50% on 32 rows, which a loss of 49 points can pass. Each node now answers
2,000 fixed rows in every round, and is compared with its own best earlier level, with no exemption for a wipe. The first
score counted a neighbouring beam as right. It saturated above 99, and an encoder at entry 2 lost only 0.6 points by it, so the
score is now top-1. The schedule gained a wiped pair, an outage of six nodes, a revocation and sample corrections.

`boot_silence` counted from a line that follows the start of the HTTP server, and allowed 0.9 rounds. The node now logs the
boot itself, and the check demands a whole round and a line for each start.

| finding | outcome |
| --- | --- |
| Seed 3 failed `catch_up_flag` (23) and `availability` (20). A wiped pair that included the sequencer answered from entry 2 of a new log, two hops from holders at entry 93, and then went back to 503. The survivors were out of sync until their election, and so attested nothing. | Fixed: they make an unverified attestation. Two attempts to reproduce it in the simulator failed, one with an outage and one with a long election timeout, because the relay's cache served the whole log. It needs a relay that has restarted. |
| A node with 60 unchanging samples and no peer fell from 50 to 16 points after 40 to 55 rounds, in two runs of two. It answered its own training rows shifted by one beam. | A false rotation. It is gone with the held-out test of [drift](drift.md). |
| Four nodes with 15 to 20 samples served untrained encoders: 42.8 and 43.9 points on 32 x 32 images against 63.2 and 60.2 alone. With 26 to 34 samples of 256 noisy features, 36.4 against 44.1. | Nearly fixed by private encoder copies. At b2f0bff, mesh against alone: 61.9 / 62.2 and 59.3 / 60.4 on the images, 36.4 / 37.8 on the features with 15 to 20 samples, and 43.3 / 44.2 with 26 to 34. Each is one run, and all are still lower. |
| A workbook was reported as a damaged `.npz`; a column such as `45 km/h` only by its dtype; a cross entropy of `-0`. | Fixed. |

These worked as written on real processes: the two-node example, the API's examples, `samples`, `evaluate`, revocation, TLS, the
small CNN, an export, the custom task, GPS degrees, uint8 images through an adapter on a node with 5 samples, point clouds, and a
wiped node (81.8 points before, 82.2 after). Five spreadsheet spellings of one CSV gave identical samples.

Changes to tests and checkers since 8aaee8e, judged by reading unless a run is named:

| change | verdict |
| --- | --- |
| Failed requests and a late first commit are excused after a start from an empty or outdated disk. | Justified by the readiness rule. It is wider than the rule in four ways: any failure counts, not only 503; the bound counts failed rounds, and starts again at any heal in the fleet; a disk counts as outdated from 3 rounds, not from 4 and 5 s; and one `clock_step` anywhere makes nearly every restart outdated. |
| Requests before a node's first sample are excused. | Justified: it has no model, and the manual says so. |
| A heal needs all nodes ready; `waiting_for_epoch` is gone. | Stricter. |
| `regression` excuses a restored disk like a wiped one, and 2 rounds after a link returns. | Slightly wider than specified, and justified: an old disk cannot catch up while it is cut off, and a hello takes a round. |
| `fault_within_bound` also covers a catch-up. | Justified by the bound's assumptions, but a fault anywhere in the fleet counts. Only the fault search uses it. |
| Even seeds of the fault search, and `create_line`, run with `encoder.privacy=off`. | Justified: small holders would send no sums. The 30 even seeds to 60 also pass with the default, and use no limit. |
| The first update's credit lasts 6 rounds longer, and credits follow `trained_entry_hash`. | Justified by the wait for a neighbour's time and by the switchover. Weights are still checked. |
| The richer side's test allows 6 more rounds for equal served weights. | Justified by the switchover; it still demands one log at the earlier round. |
| Two tests that a wiped node answers at once were removed. | Required by the readiness rule; `test_readiness.py` has their opposites. |
| The clock's backlog tests became one test of a constant delay. | As strict: it demands that delay never confirms a clock. |
| Another `seed` or `beam_count` no longer stops a start. | By design. `encoder_versions` checks that unequal encoders share no log. |

| commit | run | result |
| --- | --- | --- |
| before the readiness fix, with the first score | seeds 1, 2, 3 | Seed 3 fails as above. |
| before the readiness fix, with top-1 | seeds 1, 2 | All 32 pass; the largest drop is 1.8. |
| c3d666b | seeds 3, 4, 5; 460 seeds of the fault search | Seed 5 **fails** `node_regression`. The rest pass. |
| 031a08d | `attach` to `audit/cluster.toml` on one machine | **Fails** `availability` (14), by a wrong check. |
| b2f0bff | seeds 101, 102, 103 | Seed 102 **fails** both regression checks. The others pass all 32. None was repeated. |

- Seed 5, open: after the heal at round 36, `west-pole` changed to the other side's branch and went from 67.6 to 64.8 at round 42,
  2.8 below its baseline. It had recovered by round 44. Its group lost at most 0.8. There was no switchover delay.
- Seed 102, open: the relay, which has only a position, rose from 53 to 59.8 by round 162, fell to 57.4 at round 164 and to 55.5 at
  188, and was at 58 from round 200. It followed one sequencer, entry by entry. The first step coincides with six new samples and
  with a wiped holder's return, and the cause was not isolated. Its score also moved by 2 points between rounds 104 and 120.
  The next step is to score that history's encoders with fixed samples, which separates the head from the encoder.
- `attach`: a node was paused for 7 rounds, killed, and killed twice more while it caught up. The check dated its disk from each
  kill, and so demanded answers that the readiness rule forbids. It now dates the disk from the last answer, if that was over
  2.5 rounds before the kill. The same history then passes, and seed 3's still fails. Nobody else has reviewed this change.

## With the kernel heads and the new selection

| commit | run | result |
| --- | --- | --- |
| 2a0f38f, before both | `run`, seed 1 | All 32 pass. |
| 0dff9d2 | `run`, seed 1, beside another audit on 8 cores | 27 pass; the failures are below. |
| 0dff9d2 | `changes`, seed 1 | `availability`, `progress` and both regression checks **fail**; the largest drop is 2.3 points. |
| 798ecdc | `run`, seed 2 | 30 pass, `full_disk_start` among them. Both regression checks **fail**: a node by 5.7 points, a group by 3.0. |

- `full_disk_start`: no start on a full disk answered. The heads of a node with three sensors had grown to 532 kB, above the
  fixed reserve. The reserve now grows with the largest commit. Twice its size was too little for a second start, since the
  write-ahead log could not be emptied into the database; four times passes 30 starts.
- Regression, open: single nodes drop by up to 5.7 points, against 0.6 before the kernel heads.
- `availability`: a node that was restored during a rollout refused for 24.4 rounds, above its bound of 20. In `run`, two
  requests were refused just after a start's exempt round.
- `progress`, open: a node that catches up while its samples are supplied again went 2.7 and 3.4 rounds without a commit.

## Rollouts on recordings, and several machines

[Readiness](readiness.md#a-lost-disk-during-a-rollout) has the causes of the earlier `availability` and `progress` failures.

| commit | run | result |
| --- | --- | --- |
| 64d1730 | `run`, seed 3 | All 32 pass. |
| the same | `changes`, seed 2 | Only `node_regression` **fails**, in one round, by 2.1 points. |
| 67a8dce | `changes`, seed 1 | Both regression checks **fail**, in three single rounds: 2.1, 2.1 and 2.9 points. The rest pass. |
| 67a8dce | `changes`, seed 3 | Only `node_regression` **fails**, on two nodes, by 2.3 and 2.5 points. |
| before 980ec9f | `shard` on two machines, with a power loss at round 98 | `availability` **fails** at the start of the rollout, which has been fixed since; it was not repeated. The other 15 pass. |

**Ten real camera processes**, with rounds of 3 s: `python -m audit rollout DATASET --seed N`. Each node has about 300 test rows, so
2 points are 6 of them. All other checks pass, and the table gives the largest losses of top-1.

| seed | commit | the fleet's mean | one node, from its best earlier level | one node, from the start of the rollout |
| --- | --- | --- | --- | --- |
| 201 | 181c1f0 | 1.1 | 3.5 | 2.0 |
| 202 | cc6b449 | 1.2 | 3.4 | 3.2 |
| 203 | abc735d | 1.7 | 4.1 | 3.4 |

The mean stays within 2 points, and `node_regression` fails. A node that keeps its disk loses at most 0.9 points to the rollout. The
larger losses are of wiped and restored nodes, which serve another encoder, and of a decline from a peak near round 30 without any fault.
A first run of seed 203 ended with a crash of the audit's client in `np.load`.

Before the fixes, seeds 1 and 2 also failed `availability`. RETAINED had lost up to 2.8 points at once, since it was refitted without
its stepped average and without its log's evidence.

We built `shard` in place of extending `attach`: a cluster rewrites each node's configuration at every start, and its test sets and
its authority's key exist only inside the testbed, which the audit must not import.

## After the trunk pushes and the new objective

Every run had default settings and idle virtual machines of 8 cores. None was repeated, and no check was changed.
cfc0f0a differs from 4b0eef4 in one function of the drift correction. Later changes, to the entry size (ef3f630) and to the drift
correction (ff3453b), were not audited.

| commit, seed | run | result | largest drop of a node |
| --- | --- | --- | --- |
| 4b0eef4, 301 | `run` | 31 of 32. `node_regression` **fails** in one round. | 2.2 |
| cfc0f0a, 302 | `run` | 30 of 32. Both regression checks **fail**, in three rounds and two. | 2.3 |
| 4b0eef4, 301 | `changes` | All 17 pass. | 1.6 |
| cfc0f0a, 302 | `changes` | 16 of 17. `progress` **fails** once. | 1.9 |
| 4b0eef4, 301 | `shard`, 6 power losses | 15 of 16. `progress` **fails** once. | 2.0 |
| cfc0f0a, 302 | `shard`, 2 power losses | 15 of 16. `progress` **fails** once. | 1.8 |

[The release checks](release-checks.md#power-loss-during-operations) describe the last two. No run lost a sample, lowered a round,
gave two answers under one version or refused a request that it owed an answer.

Both regressions are open, and are on `west-pole`, a camera node with about 540 samples.

- Seed 301: it fell from 89.8 to 88.0 in round 202, and stayed there for the 3 scored rounds that remained. It was in sync, had restarted 10
  rounds before, and had just received 6 samples. No fault was active. The cause was not isolated.
- Seed 302: it fell from 92.3 to 90.8 in rounds 116 to 123, after another node's restore and wipe. After its own wipe it scored
  90.0 to 91.2, and it was back at 92 by round 168.

Its score often moves by 0.8 points between two rounds without a fault, and the baseline is its best mean. So the limit leaves
little for a fault. The next step is to refit its heads on the recorded samples with fixed encoders, which separates the two.

The failure of `changes` is open too. `east-roof`, with three sensors, restarted into the rollout. Its first two jobs took about 3.5 and 2.7
rounds of 1.25 s, against a limit of 2.5, while other nodes restarted. It answered from its pin throughout. `shard` found the same with seed 302.
Since a frozen model answers before its first job, `progress` now observes that job.
