# A rollout ends on rows that cannot exclude a loss

- State: fixed
- Rank: 3
- Promises: P141, P174
- Scripts: none
- Found by: `audit changes --seed 302 --round-seconds 2`, in one run
- Tests: `tests/mixture/test_selection.py`

## How it showed

A node switched at a pooled gain of 3.9 points on a weight of 115 rows. On the audit's rows it went from 93.2 to
90.9, 2.6 below its best, and had recovered 30 rounds later.

## Cause

The rule ignored the gain's margin. A node's rows return from its neighbours, so a weight of 100 can be 36 distinct rows.

## Fix

Reports carry the margins. Each node gives its error a pseudo-random direction, so that errors of different nodes add in quadrature and
one that returns does not (`node/gains.py`). The 95% lower bound must be at least -2 points. A bound of -10% on the squared error
suffices once the new log has 90% of the retained one's evidence. A favourable pool with too wide a margin is
[supplemented](small-node-rollout-never-ends.md) as a small one is, and otherwise gives `required_action`.

We recorded 90 rounds of both models' comparisons and true scores in 41 simulated lines of four nodes, with 12 to 800 labels. The new
encoder had another seed, wider layers or fewer layers. The rule was chosen on the first 14 lines. Replayed on all 164 nodes:

| | rollouts that end | median round | nodes that lose over 2 points: with 40 or more labels | with 12 |
| --- | --- | --- | --- | --- |
| before | 136 | 16 | 6 | 6 |
| now | 123 | 27 | 1 | 4 |

[Those that remain](small-node-follows-neighbours.md) follow their neighbours. In one run of the audit, no node lost 2 points in the rollout.

## Cost

A rollout between about equal encoders ends later, and in a small fleet more often needs `promote`.
In one run of `benchmarks.fleet_upgrade --seed 301 --round-seconds 2`, all rollouts still ended: after 41 and 83 more rounds, against 22 and 78.
A gain takes 29 bytes of a hello, in place of about 19.

## Attempts that failed

These were replayed on the first 14 lines, of which 13 ended before. The bound on the points alone left 5 more wholly open. Waiting for the evidence
alone kept losses of over 4 points in 3. A blend across the switch was not built: the losses in those 3 were still there 25 to 70 rounds later.

## In release 0.5.0

The rewrite of the selection [dropped a part of this fix](../test-review.md#weaker). It is back, and
`tests/mixture/test_rollout_limits.py::test_lower_bound_must_exclude_a_loss` requires it.
