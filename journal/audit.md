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
