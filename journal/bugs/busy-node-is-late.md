# A busy node needs more CPU than in 0.4.0

- State: open: With the audit's rounds of 1.25 s, nodes with two or three sensors stall for up to 5.2 rounds, which fails `progress` in 6 of 9 audits of 0.6.0.
- Rank: 3
- Found by: [the release's audits](../release-0.5.0.md#audits)
- Tests: `tests/runtime/test_slow_refit.py::test_node_commits_during_a_long_refit_after_a_deletion` (expected failure)

## What is known

Training, large predictions and the compiler share one interpreter lock, so more cores do not help. A mixture has up to three models, and a deletion refits all of them.
The steps and the embeddings have deadlines, but the heads' fit has none, and a commit waits for it. The test shows that with a fit that does not end.
[A busy node](../busy-node.md) has the profile, the changes so far and the audits.

## What a deadline could save

We profiled a real node with three sensors, two tasks and 2,200 samples, which got 11 labels in each round of 1.25 s. Its cores were busy, so the figures are wall times of one run each, for about ten commits.

| ms for each commit | without deletions | with one deletion each |
| --- | --- | --- |
| The job | 1,285 | 1,827 |
| Its fits of heads | 873 | 1,303 |
| Within those, the drift correction | 67 | 530 |

A deletion makes the drift filter replay its history. Neither that nor the served heads can wait, since the committed model would then keep the deleted label. The optional fits already move to a later round.
A commit of the earlier model under a new round would pass the first test, but would train nothing and hide the stall, so we did not build it. What remains is a faster replay, which is speed work.

## Late answers after a restart

The audits of 0.5.0 had two more failures on an overloaded machine. Their records were not examined again, so what follows are mechanisms with the same symptoms.

**503 for over a round, once after a status with `is_ready`.** Three causes are fixed:

- The status came from the trainer. The server now supplies `is_ready`. In ten restarts on busy cores, five at 48160976 and five now, no 503 followed a ready status.
- [A restarted trainer waited for its programs after the earlier model had ended](first-model-waits-for-programs.md).
- [After a restore, each deletion ended the model at once](restored-store-ends-models-early.md).

In those restarts, the first answer came 0.3 to 1.1 s after the first status, which is under a round. A new node has no stored model, so its first answer waits for its first job.
That fits the failures in rounds 1 and 2 of the runs with 12,000 nodes, where 150 nodes of a machine start at once, but their logs were not kept.

**No answer within 5 s to a status, a prediction, a pin and an unpin.** We restarted that node, with 2,000 samples, beside 12 busy loops on two cores. Each loop had a session of its own; in a shared one, Linux's autogroups leave the node half of the CPU.

| longest wait in s, two restarts | 48160976 | now |
| --- | --- | --- |
| Prediction | 0.8, 0.6 | 0.6, 0.7 |
| Status | 1.5, 2.7 | 0.7, 3.1 |
| Pin | 25, 23 | over 40, twice |

The two releases ran on different cores of a shared machine. In the stack dumps that we read, the first job was in its search for scenes, and the compiler was recording. Both share the interpreter lock with the predictions that have no program yet.

- A pin or an unpin needs a commit, so it waited for the job, and then for up to 20 s of compilation. [The wait for the job is fixed](pin-waits-for-job.md); the table is from before that.
- A status waits for the compilation for at most 3 s. In three recorded runs of five nodes on four shared cores, 89 of 5,623 statuses took about that long.
- No prediction took 5 s unless its trainer was paused while the model had no programs. [The recorded runs](../load-checker.md) have that case.

## The audits of 0c5019ad

Six runs on 8 idle cores each failed. `progress` failed as at 48160976. We traced these further failures in the histories and the logs.

| run | failure | cause |
| --- | --- | --- |
| `operate` 4105 | east-roof answered 503 in rounds 363.4 to 364.4 | Late jobs. With three sensors and 3,700 samples, they took 3 to 4 rounds. Its reload ended in round 353.6 with round 345 on disk, which counts as outdated. The catch-up took three commits and 11 rounds, and the earlier model ends after 10. |
| `operate` 4105 | `reconvergence` | The check needs one entry that all holders report in sync. The two nodes with three sensors committed 2 to 4 entries behind the head. |
| `operate` 4105 | west-pole fell by 2.8 points from round 56 | No fault. With about 470 labels, it fell from 89.8 to 86.8 between the entries 21 and 25, and was back at 89.3 in round 78. That is [a known loss](few-labels-fall-below-best.md); one sample was deleted in round 53. |
| `operate` 4105 | west-bus stayed up to 3.9 points lower | [A promotion had deleted its `local`](rollback-starts-no-local-trial.md). |
| `run` 4106 | `disagreement` of up to 1.24 | The checker. West-bus selected `local` in round 74, and rightly: its beam score rose from 84.8 to 87.2 at once, and to 91.8 later. Its export so had private encoders, which promise 4 does not cover. The other copies differed by at most 0.029. |

`disagreement` now compares the weights of the nodes that do not serve `local`. One that does must report a log entry that another holder reports within two rounds. No command exports its copy, which `simulate` and `cluster` read from the checkpoint.

## The audits of 0.6.0

[Their entry](../release-0.6.0-audits.md#late-jobs) has the runs and a profile of the stalls. On one seed, 0.6.0 had 45 violations and 0.5.1 had 6. One stall of 40 s under the recorded load is not diagnosed. Under heavy requests and labels, 0.5.0 had taken 1.3 to 1.4 times the CPU of 0.4.0.
