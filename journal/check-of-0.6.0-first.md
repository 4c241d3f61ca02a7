# The first independent check of 0.6.0

The checker wrote none of the code. It used each new feature from the manual, on real processes and with its own cases and seeds, and compared what clients sent and received with the promises.
It also read the changes of tests, checkers and references since 139a2c3a.

No run lost or changed a sample, lowered a round or exceeded a budget. Three bugs were found:

| bug | rank | state |
| --- | --- | --- |
| [A wipe misplaces a declared change](bugs/partial-return-misplaces-declaration.md), and the score falls from 100 to 0 | 1, now 2 | Fixed in 9f6b8bc8, except where only a part of a batch returns |
| [A deep mesh disagrees while its entries have no delay](bugs/copies-disagree-at-bound.md#in-a-deep-mesh), which was for about 70 rounds | 2 | 01c087d9 counts that time in rounds. Open for a log's first rounds, where 139a2c3a fails too |
| [A slow encoder's `local` stops the commits](bugs/local-trial-blocks-commits.md) for 10 rounds at a time | 3 | Fixed in ae7b1fa1; 139a2c3a had it too |

All runs shared six cores of a busy machine. The runs at 21af3244 and 189530aa also overlapped and saturated them, so their late rounds say little.
A run was repeated only on later code, or after a mistake in its script, and every run is listed.

## Steps and scheduled activation

The promises are the five of the [guarantees](../docs/guarantees.md), with their 11 checkers. Each fleet is a line of 16 nodes with arriving labels.

| run | commit, seed | faults | outcome |
| --- | --- | --- | --- |
| Real; two logs, 300 ms a hop, 115 rounds of 5 s | 21af3244, 7301 | Sequencers killed in rounds 15 and 29; a power cut of 5 nodes in 44; 4 nodes cut off in 68 to 79 | **Failed:** one `reconvergence`, with 0.056 in round 65. The other counts were 0, and no log had an exception. It closed 101% of the gap. It had 146 update jobs, 6 released sums, 30 elections, 18 handovers, 85 branch switches and 11% late rounds. |
| Simulated; one log, 300 ms, 48 rounds | 189530aa, 7801 | A power cut of 2 nodes in round 12 | Passed, although single holders were up to 0.12 from the others in most rounds from 20 to 32. |
| The same for 27 rounds | 189530aa, 7802 and 7803 | That power cut in round 4 | 7802 **failed** `reconvergence` with 0.093. 7803 passed with 0.045. |
| The same | 139a2c3a, 7802 | The same | **Failed** with 0.076. |
| Simulated; one log, 150 ms, 135 rounds of 4 s | 8a9e603e, 7810 | Sequencers killed in rounds 66 and 75; 4 nodes cut off in 82 to 87; a power cut of 5 in 108 | Passed. From round 40 on, no holder exceeded the threshold, not even an exempt one. |
| Real; that scenario, on unsaturated cores | 25dd2e95, 7820 | The same | Passed, with 94% of the gap, 119 update jobs, 7 handovers, 3 late rounds of 2,138 and no exception. No holder exceeded the threshold after round 29. |
| Real; the first row's scenario, after 01c087d9 | 3d6ae3c0, 7301 | The first row's | Passed, with 104% of the gap, a disagreement of 0 at both bounds, and 3% late rounds. In 10 probed rounds from 58 to 97, up to four holders were 0.07 to 0.14 from the rest although they had 5 to 19 rounds of contact. `agreement` exempted them; which exemption applied was not examined. |

## Recorded requests under random faults

Five nodes ran 45 quiet rounds of 2 s, and then 260 s of kills, pauses and other random faults, with deletions, pins and manifests (189530aa, seed 7701).
The history has 44,888 predictions and 1,243 feedback requests. Every sample's history was linearizable, and a round always named one model. Two of its checks failed:

- 25 predictions of a node that had served got 503. The two cases that were examined followed a relabelling or deletion: in one the trainer was paused, and in the other the server was killed during a reload. [Serving](../docs/reference/serving.md#which-model-answers) allows both.
- One prediction got 503 between two ready statuses of one round, around a kill of all nodes. That check already failed at 48160976.

Up to 19% of a node's rounds were late. A second history of 200 s (3d6ae3c0, seed 7702; 43,658 predictions) failed only the first check, with 17 refusals of one node during a reload after a relabelling. That node had committed nothing for 8 rounds before, and had 21% late rounds. Neither history was recorded at 139a2c3a for comparison.

## Group commit of feedback

The promises: an acknowledged label is durable, a retry stores nothing, a refused request changes nothing, and each request of a group gets its own answer.
Two nodes had 16 clients each, which sent at the same instants: plain feedback, concurrent retries, concurrent conflicting labels, and invalid labels.
Each run had 8 power cuts of both nodes, which zero the unsynced pages, and 7 kills just after such an instant.

| commit, seed | acknowledged samples | lost, changed, duplicated, partial, or stored although refused | the report's violations |
| --- | --- | --- | --- |
| 21af3244, 7302 | None; the script sent a wrong shape | | None |
| 21af3244, 7303 | 11,178 | 0 | `availability` 6, with 30% late rounds on saturated cores; `regression` 8 |
| 25dd2e95, 7304 | 13,422 | 0 | `regression` 8 |

The clients' labels were random and outnumbered the scenario's, so a regression is expected. Errors name the right row to the client, but the node's log has the row's index in the group.

## Declared site changes

The promises: no stored label changes, and a declaration is durable, can be dated back and withdrawn, and outlasts a wipe or a restore. Three real nodes had a sensor of 40 values (21af3244, seed 7400; 189530aa, seed 7600).

| case | outcome |
| --- | --- |
| A move that is dated back by time or by sample, with 8 later labels and a kill at once; a second move | From 0 points to 100 |
| A withdrawal, and then the restore of a backup that had the declaration | It stays withdrawn. |
| A wipe with all samples back, also after a deletion of the last samples before each move | 98 |
| The restore of a backup that lacks the samples just before the move | 100 |
| A group's move while one member is down; then a wipe, another `publish` and the withdrawal | 100 each. A node outside the group has no declaration. The first attempt was refused, since the fleet had no manifest. |
| An undeclared move with about 100 labels | 99, with the problem `antenna moved?` |
| Nine invalid declarations | Each gets 400 or 404 with its cause. |
| A unit with a declared or an estimated factor of 100; with gaps, a restart, a wipe and an export | 100, and the export picks the same beams. This encoder tolerates that factor anyway. At 25dd2e95 a factor of 0.01 scored 26 undeclared, and 100 declared or after a wipe. |
| A wipe without the last 8 samples before a move | **0** at 189530aa; 100 at 25dd2e95 |
| A wipe with half of the samples before a change of unit | **40** and **53** at 189530aa; **66** at 25dd2e95. In one run it was still 60 two rounds after the rest had returned. |

The exported samples equalled the sent ones at every comparison.

## Models and containers

Each encoder went through `enroll`, training on two nodes with 500 and 60 labels, a kill, a pause of 3 rounds, and an export of both pinned models (21af3244 to f5381bc2).
The task is easy, so these runs show failures and gross losses, and would miss small ones. They were not run at 139a2c3a.

| encoder | lowest score of either node | greatest difference of export and answer |
| --- | --- | --- |
| The default, with a tenth of the values missing in one node's samples and in the requests | 95 | 3e-6 |
| Batch normalisation of activations near 0.003, with `momentum` None and 0.001 | 98 | 1e-4 |
| An MLP in float16 with batch and layer normalisation | 98 | 3e-5 |
| A transformer with a padding mask and a frozen layer | 94 | 6e-6 |
| The same in bfloat16 | 96 | 2e-5 |
| One that takes 2 ms a row, with an ingest of 2,500 more rows | 99 | Not reached; [its commits stalled](bugs/local-trial-blocks-commits.md). At 3d6ae3c0 a lone node committed every round. |

`enroll` first refused both transformers, whose mask compares a reading with a constant, and named the declaration to add. One earlier attempt had an invalid `fleet.toml`.

As process 1 of a PID namespace, a node exited with 0 on SIGTERM and SIGINT, replaced a killed trainer and server, and left no zombie. It ignored a SIGTERM that came 30 ms after its start, and obeyed one after 0.7 s.

## Upgrade

A line of four nodes of 139a2c3a, with two logs, a deletion and an inferred rotation, was upgraded one node at a time by the changelog. One node was killed in place of stopped.

| commit, seed | outcome |
| --- | --- |
| 21af3244, 7310 | Samples and rounds were kept, and no score fell. The rotation became `upgrade-1` with its 6 beams, and its withdrawal outlasted a kill. All nodes ended on one entry, 13 behind the newest. |
| 25dd2e95, 7330 | The same. The node with 20 labels stayed between 93 and 96, and the others at 100. |

## Changed tests, checkers and references

No existing scenario file changed, and neither did the rules of the ten earlier checkers. `double_count` now returns a released sum's credit, and still checks each sum's only receiver.
Most replacements are as strict as before, or went with their mechanism. These are the exceptions:

| finding | state |
| --- | --- |
| 97% of the fault search's schedules have all faults in the first 24 rounds, when no entry has a delay. So they did not test activation, and `agreement` judged almost nothing. | 026ff2a4 adds a mode with an early delay, and two seeds of it in CI. |
| The fourth promise is weaker from a log's 17th step until its delay is full, and from the 12th round of an outage. | By design. The first causes the failure above. |
| `local` no longer corrects an undeclared drift, and `central` has a new estimator. The gap closed in `drift*.toml` is therefore not comparable with 0.5.1's. | Compare points. |
| Seventeen files of drift tests, many with several seeds, became histories of one synthetic road at one seed. No test in CI asserts a fleet's accuracy after an undeclared drift. | Open |
| `tests/suite/release_check.txt` takes 169 cases or functions out of CI, among them over 20 fault schedules and 10 expected failures. Each function with further seeds keeps one. No record shows a run of that list on the new protocol. | Open; run `make release-check` before the release. |
| An encoder whose backward pass is wrong is now withheld, but no longer quarantined. | Documented |
| A saturated relay must give new entries 50% of its budget in place of 70%, and backlog 30% in place of 10%. | The shares changed on purpose. |
| The precondition of `test_large_hub_heal.py` read an empty snapshot, so it could not fail. | Fixed |
| Two new tests had their limits lowered after they first landed: a slow node's gain from 5 points to 4, and a wiped holder's wait from 9 rounds to 10. | The first is restored. The second remains, with another wipe round. |

## Not checked

- `python -m audit`, which needs 8 idle cores. Its list of promises has no check of declarations or of the activation delay.
- A cohort that is smaller than its fleet, which needs over 200 holders; a CPU quota; and an upgrade to `format_version = 6`.
- The last fixes: no run has code after 3d6ae3c0, and tests were read up to eaca279e. Repeat the check on the release.
