# The third independent check of 0.6.0

The checker wrote none of the code. It used each feature that followed [the second check](check-of-0.6.0-second.md) from its manual page, on real processes, and compared what its clients sent and received with the promises.
It also ran the four audits once, and read the changes of tests, checkers and promises since 282405a6.

No run lost or changed an acknowledged sample. **No audit passed completely.** These faults were found:

| finding | rank | state |
| --- | --- | --- |
| During a merge of `bus` and `van`, relabelling a `bus` as `van` was acknowledged and changed nothing. | 1 | Fixed in 0b81c5ea, and rerun |
| After a kill, a run with `--single-process` and another start, a node answered from round 49 although it had reported 52. | 1 | Fixed in b58068ae, and rerun |
| After a kill and 6 rounds of downtime, an outdated disk answered at once. | 2 | The same |
| A stationary site with full sweeps got local experts, and lost 3 to 4 points for 8 rounds. That failed two audits. | 2 | Fixed in 8873b3d0, and rerun on both seeds' data |
| On a full disk, a deletion freed no space, and the node committed no further round. 139a2c3a recovers. | 2 | Fixed in e28f12d4, and rerun |
| While writes failed, listing and exporting samples got 503. 139a2c3a answers. | 2 | Fixed in 1adead98, and rerun |
| A deletion that selected only evicted samples left their readings in the value log. | 2 | Fixed in e28f12d4, and rerun |
| A wiped node with 600 samples served 2.1 to 2.6 points below its best in its first 3 rounds. | 2 | It recovered when its position encoder went from entry 78 to 86. Simulations of that fleet [had two causes](bugs/wipe-lowers-first-scores.md) of such a loss, which are fixed. |
| `samples delete` on a killed node leaves its last model in `/dev/shm`. | 3 | Found by reading the code. The manual now says that the command removes it; not verified. |
| `samples list` showed one best beam for a label with three horizons. | 3 | Fixed in 99cda71a; not rerun |

The fleets had two cores of their own, on a machine with a load of 40 to 80 on 32 cores. Single nodes used the other cores' idle time.
Every run is listed, except one whose fleet had too small a budget to enroll.

## Audits

The audits ask for 8 cores. Seven nodes saturated two, so those runs cannot judge `availability`, `progress` or `reconvergence`. Their checks of data, rounds, budgets and privacy passed.

| audit | commit, seed | cores, round | late rounds | failed checks |
| --- | --- | --- | --- | --- |
| `changes` | 44b25091, 9101 | 2, 2 s | 52 to 86% | `availability` 713, all at one restart; `progress` 322 |
| `shard`, one host | 3796243c, 9102 | 2, 2 s | | Both regression checks, with 4.0 points: the false experts |
| `operate` | feb5480e, 9103 | 2, 3 s | 37 to 66% | `availability` 335, `progress` 204, `reconvergence` 4, and both regression checks, with 3.8 points. The largest drop had false experts; one of 2.4 points in round 251 had none. |
| `run` | 6a88a6c4, 9104 | 2, 2.5 s | 29 to 66% | `availability` 590, `progress` 124, `reconvergence` 3 with up to 53 rounds, `disagreement` 1, and both regression checks, with 2.4 points |
| `run`, stopped in round 114 | 5ae9979f, 9104 | 4, 2.5 s | 1 to 7% | `progress` 3, with stalls of 2.6 rounds; `node_regression` 3, the open finding. Seven heals took 2 to 11 rounds, and no request failed before the stop. |

The stop also fails the last run's final checks of samples and of its eighth heal.
In `operate`, a node answered 503 for 9 rounds after a reload, and a wiped one for 43 rounds in a rollout. Neither was repeated on enough cores.

The first 70 rounds of `shard` 9102 were repeated three times, and had no dip: at 139a2c3a, at af5d66dd without the sheaf, and at 6a88a6c4.
The sheaf was a wrong guess, and the dip is not deterministic on real processes. A lone trainer on such data had experts for two of three seeds at feb5480e (9103, 9111 and 9112). For seed 9103 it had none at 6a88a6c4.

## The upgrade

Five linked nodes of 139a2c3a had two sensors, a manifest, a deletion and the radio's loop. One area was upgraded by the changelog, published a change, and ran apart for 33 rounds. The other followed, with one node killed in place of stopped.

| commit, seed | outcome |
| --- | --- |
| e32be72c, 9301 | Every export equalled the earlier one, and had all of about 1,300 acknowledged labels. No request failed outside a restart of 3 to 4 s. The largest drop was 0.7 points. Publishing through an old node was refused, and all nodes ended on one log and one manifest. |
| 47bc4be7, 9302 | The same, with about 1,400 labels and a largest drop of 0.4 points |

## Storage

One node had four radios, and a client that sent batches with and without ids. After each fault, its export was compared with the record: readings, labels, ids, refused and deleted rows, and the order of evictions.
The faults were power cuts, also during a write; kills of each process; full disks; deletions, also killed ones; relabellings; restores of an online backup; and commands on the killed node. All files were searched for deleted readings.

| store | commit, seed | outcome |
| --- | --- | --- |
| Growing, 3 kB a sample | 44b25091, 9201 | Nothing was lost in 14 faults. The run ended at an export on a full disk, a finding above. |
| Evicting, on a tmpfs that really fills | e32be72c, 9202 | Passed 33 faults, with 6,875 acknowledged requests |
| Evicting, 80 kB a sample, written first by 139a2c3a | feb5480e, 9204 | Passed 26 faults, with 2,377 |
| Growing, on a tmpfs, with 8 large deletions on a full disk beside kills or an export | af5d66dd, 9205 | Nothing was lost, and a search for up to 40 readings of each deletion found none. The final search for all deleted readings was too slow, and was stopped. |
| Evicting | 13281cdd, 9206 | Passed 30 faults, with 4,827 |

Scripted cases ran at 3796243c, and those that failed also at 139a2c3a and af5d66dd. A missing, truncated or zeroed value log stops the node and `backup`, and so does a flipped bit in an early, the second last or the last addition after a kill.
A backup that was paused while the log wrapped had the right readings. On a full tmpfs, `backup`, an export and a start worked.

The emulated power cut keeps the first page of each unsynced run, so it rarely damages a single label's write.

## Other features

| promise | check | outcome |
| --- | --- | --- |
| Availability in power cuts | Three nodes with over 1,200 samples, a limit of 480 MB and speed 3; 12 power cuts and 2 full disks (3796243c, 9501) | No violation. Such a run had failed on busy cores. |
| The changed protocol | A line of 14 nodes with sequencer kills, a partition of 20 rounds and a power cut (49787296, 9901) | No violation, and 98% of the gap. The partition healed in 7 rounds against a bound of 28. |
| A backbone in 1 GiB | Two nodes fine-tune ResNet-18 on frames of 96 x 96, with the radio's loop (af5d66dd, 9801) | The peak PSS was 799 MiB, and a wiped node answered after 6.5 rounds. After a kill of the supervisor it took 8.4 s, since that encoder has no program. The task was easy, and the buffer had 8 MiB. |
| Answers after a kill of the supervisor | Nine cases (7ffded2e), and four of them again (13281cdd) | The first answer came after 0.6 to 1.1 s. No stale model answered after a wipe, a restore, a deletion, a reordering of classes or an unpin. Two cases failed, as listed above. |
| Beam horizons and powers | NumPy and CSV files, feedback, JSON, binary HTTP, gRPC, both export formats, a kill, a wipe, 12 invalid labels and three changes of the task (3796243c, 9401) | All outputs agreed within 0.02, and all labels within 0.01 dB. The sets covered 88.5 to 91.5% for a target of 90%. |
| Overwritten files and copies | About 30 ingests, also after a restore and a wipe (3796243c, 9601) | As documented, and no deleted row returned. A first attempt expected the refusal of a rounded copy of an uncorrected source, which the manual says is stored. |
| Labels during a merge | 56 labels from files, an export, the client, feedback and `relabel` (3796243c, 13281cdd, 47bc4be7) | One was wrong at the first two commits, the first finding. |

## Changed tests, checkers and promises

No checker, audit check or scenario file changed its rules (read up to 47bc4be7). Most changed tests follow a signature, or share a trained fleet. These became weaker:

| change | remark |
| --- | --- |
| Damage to the last write of samples in a power cut no longer stops the node, if that write is under 64 kB. Those acknowledged samples are discarded. | In the guarantees; 139a2c3a detected it. |
| In a log of over 200 holders, a small node no longer serves `local` for a reading of under 32 values only because the log has few labels. | In the guarantees |
| One case of `test_shared_running_statistics_reach_those_of_the_activations` needs 40 points in place of 60. | It scores 56 at 282405a6 on this machine, so the change hides no new defect. |
| The margin of the reported gain rose from 4 to 5 points, after the runs that it judges. | The margins exceed 9 of the 11 true gains, so agreement within them says little. |
| `test_lagging_holder_skips_heads_without_an_election` needs one skipped head, in place of at most 6 heads in 8 rounds. | The test is new, and followed a shorter catch-up. |
| The testbed's `restore_disk` copies through the product's reader, and no longer through SQLite alone. | The value log requires it. |

`benchmarks/mesh_gain.py` now delivers samples late in a round. By reading, that reference is fair: both fleets get the samples at the same time and predict them first, and the unlinked one became stronger.

## Not checked

- Any audit on 8 idle cores, `shard` on several hosts, and the audit `rollout`. The outside history check was not run.
- An upgrade with an inferred rotation, which 7aefb1e0 had broken until 6a88a6c4, or from a release before 139a2c3a.
- Frames of 224 x 224, a cgroup's limit, a GPU, and a cohort that is smaller than its fleet.
- The durability of heads apart from their round, and the bytes written a day.
- Only the upgrade and the merged classes ran on code after 5ae9979f. Repeat the check on the release.
