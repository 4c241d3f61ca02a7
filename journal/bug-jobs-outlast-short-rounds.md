# A job that takes longer than a round delays commits and the first answer

- State: open: If a node has too little CPU for `round_seconds`, as `late_round_fraction` shows, it commits, heals and answers after a start later than promised.
- Rank: 3
- Promises: P22, P106
- Scripts: none
- Found by: the audit
- Tests: `tests/node/test_external_record.py::test_restarted_node_answers_within_a_round_whatever_its_first_job_takes`

## How it showed

In [the release's audits](release-0.4.0.md), with rounds of 1.25 s, a restarted node with three sensors refused one
request after its first round. On 4 cores, which seven nodes shared, one that was wiped in a rollout made no commit for
6.4 rounds. With the whole machine busy, such nodes were late in every round, and two heals passed their bounds. The
test shows only the late first answer.

## Cause

A commit waits for its job. The first job after a start computes all embeddings, and one in a rollout fits two models.
The fixes since 0.3.0 [cost 40 to 50% more CPU](fix-costs.md), so this shows more often than
[K9](bug-restart-into-rollout-stalls.md) did. We did not profile these jobs.

## Fix

None yet.

## Cost

None.

## Attempts that failed

Starting the first job a round earlier fixed K9 only where that job takes under about two rounds.
