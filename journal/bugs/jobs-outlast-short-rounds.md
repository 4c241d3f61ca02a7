# A job that takes longer than a round delays commits and the first answer

- State: closed: the first answer is fixed; late commits and heals are a limit, which docs/guarantees.md states.
- Rank: 3
- Promises: P22, P106
- Scripts: none
- Found by: the audit
- Tests: `tests/node/test_external_record.py::test_restarted_node_answers_within_a_round_whatever_its_first_job_takes`, `tests/node/test_external_record.py::test_node_that_was_killed_inside_a_commit_answers_within_a_round_despite_a_slow_job`, `tests/node/test_slow_jobs.py`

## How it showed

In [the release's audits](../release-0.4.0.md), with rounds of 1.25 s, a restarted node with three sensors refused one
request after its first round. On 4 cores, which seven nodes shared, one that was wiped in a rollout made no commit for
6.4 rounds. With the whole machine busy, such nodes were late in every round, and two heals passed their bounds. The
test shows only the late first answer.

## Cause

A commit waits for its job. The first job after a start computes all embeddings, and one in a rollout fits two models.
The fixes since 0.3.0 [cost 40 to 50% more CPU](../fix-costs.md), so this shows more often than
[K9](restart-into-rollout-stalls.md) did. We did not profile these jobs.

## Fix

If the first job has taken 0.6 rounds, the stored model serves under its stored round. That needs a disk whose commit is the last one that the node
began. After a kill inside a commit, the disk looks like a copy that is one commit old, whose successor may have served. The node then commits the
stored model under a new round while the job runs, and serves it. That commit keeps the stored mesh round, so the disk does not look newer than it is.

No later commit proceeds without a finished job. It cannot store the log's new entries, since the heads must match the encoders. It would only give
the same model a later round number, and heal nothing.

## Cost

A second replay of the logs, on the event loop, in a start whose first job is late. [Both now share one](../node-cpu.md#a-restart), and the timeout is 0.4 rounds.

## Attempts that failed

Starting the first job a round earlier fixed K9 only where that job takes under about two rounds.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. A heal does need CPU time. An answer from a stored model needs no job, yet a node that was killed inside a commit
answered after 3 rounds, the length of its job, where the promise is one. That part is now fixed.
