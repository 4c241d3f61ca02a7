# The audits of 0.6.0

The auditor wrote none of the product. It ran [the four audits](../docs/testing/audit.md) on three fresh seeds each, and a recorded load with the radio's loop, on the release candidate 2078cd69.

**Three of the 12 audits pass, so the target of 12 is missed.** Six fail `progress`, because jobs outlast 2.5 rounds of 1.25 s, and one of those also has a single 503. All three on recordings fail `node_regression`, by 2.9 to 3.5 points.
No run lost or changed an acknowledged sample, reported an earlier round, exceeded its budget or missed the bound of a heal.

Each run had 8 cores of a virtual AMD EPYC, which it shared only with short analyses at the lowest priority, and of which it used 3 to 5.5 on average. Two ran at a time, and the other 16 cores were busy. No limit changed, and no seed of the candidate was repeated.

## The candidate

Cells name the failed checks, with their violations.

| audit | seed 10201 | 10202 | 10203 |
| --- | --- | --- | --- |
| `run` | passes | `progress` 2, up to 4.0 rounds | `progress` 2, up to 3.5 |
| `changes` | passes | passes | `progress` 6, up to 3.2 |
| `operate` | `progress` 37, up to 5.2; `availability` 1 | `progress` 45, up to 4.8 | `progress` 60, up to 4.2 |
| `rollout`, on `deepsense5-camera` | `node_regression` 10, up to 3.2 points | `node_regression` 138, up to 3.5 | `node_regression` 101, up to 2.9 |

On synthetic data, no node fell by more than 2.0 points. On the cameras, the fleet's mean fell by at most 1.1.

The 7 of 12 [of release 0.5.1](release-candidate.md#audits) had `shard`, which passed three times, in place of `rollout`. Of the other three audits, 4 of 9 passed then, and 3 of 9 now.
[`rollout` had also failed](audit.md#rollouts-on-recordings-and-several-machines) on its three earlier seeds, by 3.4 to 4.1 points.

**Stalls are probably more frequent than in 0.5.1.** With its own audit, 139a2c3a failed `operate` 10202 with `progress` 6, up to 3.9 rounds, against the candidate's 45.
That is one pair, half an hour apart, and the other cores' load was not equal. Its three earlier seeds had 6 to 24, against 37 to 60 now.

### Late jobs

Every violation of `progress` on the candidate is on a node with two or three sensors and two tasks. In `operate`, the earlier runs below had jobs of 3 to 8 s with 800 to 3,500 samples. A profile of the stalls of seed 10106 gave:

| during the stalls | share of their time |
| --- | --- |
| The job replays an earlier model's steps, after a wipe or a restore | 20 to 26%, and the longest stalls. Since 26f04dbf, a late job skips that from 600 labels on. |
| The job trains the current model | 29%, a third of it in searches for scenes |
| The job refits earlier models | 7 to 9% |
| Other threads of the same interpreter compile programs, and answer requests of 2,000 rows | 13 to 17% each |

The shares overlap, since the threads run at once. No single cause remains, and [the bug is open](bugs/busy-node-is-late.md). The audit's rounds are an eighth of the default 10 s; no audit ran with longer ones.

The one 503 came when a restarted node's previous model reached its limit of 10 rounds. The new model was committed, and first answered 0.1 s later.

### Regressions

The camera nodes have 120 to 210 labels, and are scored on 317 rows, so 2 points are 7 rows.

| seed | node | without a fault | at the start of the rollout | after a restore | largest loss |
| --- | --- | --- | --- | --- | --- |
| 10201 | camera-2 | 0.7 | 2.5, for about 10 rounds | | 3.2 |
| 10202 | camera-7 | 2.2 | 1.3 | | 3.5 |
| 10202 | camera-6 | 1.2 | 0.3 | 0.6 | 2.1 |
| 10203 | camera-1 | 1.3 | 1.6 | | 2.9 |

The first part is [a decline from a peak near round 15](bugs/few-labels-fall-below-best.md). The second is new: [a rollout replaces a mean of three models by one of two](bugs/rollout-start-reweights-models.md).

## Runs before the candidate

| audit, seed | commit | failed checks | what followed |
| --- | --- | --- | --- |
| `operate`, 10101 | bfc9cc1b | Stopped within a minute, since the installation lacked the C executor | |
| `operate`, 10102 | bfc9cc1b | `progress` 26; `availability` 9, in a wiped node's catch-up | 26f04dbf |
| `operate`, 10106, with a profiler | bfc9cc1b | `progress` 23 | The same |
| `run`, 10103 | bfc9cc1b | `progress` 2, one job of 5.8 rounds after a wipe; `reconvergence` 2 | The same. The latter was the schedule's error, below. |
| `rollout`, 10104 | bfc9cc1b | `node_regression` 18: 2.1 points, first without a fault | Open |
| `changes`, 10105 | bfc9cc1b | `progress` 3 | Open |
| `operate`, 10107 | 0eefe6a4 | `progress` 47; both regressions, by 3.2 points; `availability` 500 | The regression was a false local expert, fixed in d5a1de63; a lost fork was a wrong guess. Of the 503s, 355 were documented, and 145 followed a reload whose first jobs outlasted the previous model. |
| `run`, 10108 | d7c7ad89 | `progress` 1 | Open |

## Changes to the audit

A model that wrote none of these changes checked each of them.

| commit | change | why |
| --- | --- | --- |
| 36ceb959 | The schedule waits for an agreement on a new entry. | It had begun the next outage after one on an old entry, which the check does not count. |
| fa4c087e | `reconvergence` also needs a common new `trained_hash`. | The served entry can precede a short fault. This is stricter. |
| fa4c087e | `availability` allows a 503 from two rounds after a deletion while the trainer is paused, as it did while that was killed. | [Serving](../docs/reference/serving.md#which-model-answers) documents it. The check does not require the 2 s of silence. |

## The recorded load

This extends [the earlier load checker](load-checker.md), which is not in the repository. Five real nodes with three sensors, three tasks and rounds of 2 s get 240 s of faults, two at a time:
kills and pauses of each process, blackouts, cut and lossy links, wipes and restores. Meanwhile, operators publish, pin, revert and back up.
Each node's radio calls `advise_beams` and `send_feedback` for 1 to 12 frames a second, beside racing predictions, additions and corrections.

| promise | check | observations, seed 10211 |
| --- | --- | --- |
| No acknowledged sample is lost, and no deleted one returns | Each sample's operations and exports are linearizable, through backups, restores and wipes. | 13,566 samples |
| The round never decreases, and names one model | Equal rows get equal answers over JSON, binary HTTP and gRPC, and from an export. | 65,189 answers |
| A node keeps answering | Each 503 after an answer has a documented cause. | 996 refusals |
| Traffic stays within the budget | Every window of one round, at a proxy | All datagrams |
| Copies agree after a heal | All holders end on a common entry. | 3 sensors |
| The radio's loop | Sets are prefixes of the ranking and have their coverage. Request ids are kept, and each stored sweep has its powers and gaps. | 9,557 requests; coverage 96.9 to 97.7% for 95% |
| Changes of classes | Each listed label has its class, and no client gets scores in another order than its own. | 5 published changes |
| Site declarations | They outlast all faults, and reach only their group. The estimates add up to the true shift, and the score recovers after a real move. | 86 declarations |
| Sources | Overlapping windows are stored once, and contradicting files are refused. | 42 contradictions and copies |
| History | Events and ended minutes stay, each start has an event, and other nodes return the same. | 358 queries |
| Results | The set size, coverage and power loss agree with the radio's record, within their margins. | 5 nodes |

| commit, seed | violations |
| --- | --- |
| bfc9cc1b, 10111 | The status's `manifest.version` fell from 14 to 13 across a reload, which 26f04dbf fixed. The holders shared no entry in the last 8 rounds, since one node served each of two models for 8 rounds without a fault. Its statuses waited for the handover, so its compiler was probably late. |
| 2078cd69, 10211 | [A restarted server answered 503 for 1.7 rounds](bugs/restarted-server-ends-model.md). |
| 2078cd69, 10212, with clocks that are 40 s wrong at some restarts | No loss and no wrong answer, in 13,671 samples and 68,478 answers. Six checks fail, as follows. |

| violations, seed 10212 | cause |
| --- | --- |
| The holders share no entry at the end | **Not diagnosed.** After the last fault, a node with 2,900 samples and a slow clock served one model for 20 rounds, or 40 s. It kept answering, but stored about a tenth of its radio's feedback. The client drops feedback beyond 16 open requests. |
| 122 refusals, in one gap of 4 rounds | That node's first jobs after a reload outlasted its previous model. |
| 7 predictions took 2 to 6.5 s | Six were on that node, and are not traced. The longest followed a kill of the trainer. |
| 254 listings of a declaration with another time | The two nodes with slow clocks dated it to their own present, and said so in the answer. Against the acknowledged times, there is no violation. The manual does not mention this. |
| 237 answers of an earlier model after an unpin | In the one case that was read, the node had no pin, and its previous model went on answering during a restart. The check does not distinguish that. |
| One refused `models revert` | The node no longer had the restore point that it had listed. Not traced. |

Nine planted changes of the record of seed 10111, such as a lost sample, a swapped class and a missing declaration, were all found. The checker's rules changed as follows:

- Corrections outlast a wipe or a restore, and a relabelled sample ignores any other label, as the manual now says.
- A reload counts from its start. A model may answer between two statuses without one only during a reload or a trainer's restart, and only with a later round.
- After the first run, the limit on a summary's age became the documented 8 rounds, from 5; two summaries were 7 rounds old. Two refused pins of a model without a task's head count as documented.
- After seed 10211, a pin may be refused for lack of a model only if an adjacent status says that the node is not ready. The earlier rule, 30 s after a fault, had flagged one such refusal.

## Not checked

- `shard`, `attach` and power cuts. A kill keeps unsynced writes.
- The recorded load does not bound a catch-up. Under continued faults, one wiped node answered 503 for 58 rounds, including 14 in which it was stopped.
- It declared no change of unit, and did not compare the reported gain with an unlinked fleet.
- [The promises](../audit/promises.md) that a client cannot observe, such as the order of a link's updates.
