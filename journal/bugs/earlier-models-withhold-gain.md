# A small node keeps earlier models that had barely trained, or had trained on deleted labels

- State: fixed
- Rank: 2
- Promises: P109
- Scripts: `deletion_freezes_shared_encoder`
- Found by: a model that ran that script again on a busy machine
- Tests: `tests/node/test_slot_timing.py`, `tests/node/test_neighbour_correction.py`

## How it showed

The script failed in 3 of 5 runs. After 150 rounds, a node with 60 samples still averaged a model that scored 84 to 97 with members
that scored as little as 35, which cost it up to 13 points.

## Cause

Six held-out rows cannot show such a difference, and the leave-one-out error favours a member that has memorised its rows.
So what matters is when a member is taken and dropped, and three rules were wrong:

- A slot was due after 6 rounds, even if an overloaded node had finished its local steps in few of them.
- When the last member left, the current model replaced it at once and stayed. That happens just as the log starts to learn from new labels.
- A member kept the evidence of labels that a peer had since deleted, so no later log could outgrow it.

## Fix

Only rounds that finish their steps count. An immediate replacement is itself replaced when its slot is due, unless a fork was lost or
the source changed. A member's evidence falls with that of its log.

These are single simulations of the script's pair with two local steps a round, 100 rounds after the correct labels:

| the peer's correct labels | points below the current model, before | after |
| --- | --- | --- |
| are there from the start | 4 | 1 |
| arrive in round 30 | 4 | 1 |
| replace wrong ones in round 30 | 5 | 5 |

## Cost

An overloaded node goes longer without a member. Members still withhold a part of a slow gain, as in the last row, whose log
kept learning for 40 rounds after them.

## What remains

The fix was not enough. On a busy machine, the script failed in 2 of 4 runs of the release's source, by 20 and 46 points, and in 2 of 3
at e8aefe6. Twelve other runs gave no result, since we had started them together on the same ports. A simulated pair with no overload scores
41.0, against 53.7 without the mistake. We did not check whether the earlier models or the node's spent privacy budget cause that, and
tried no further fix.

## Resolution

Since [the mixture](../mixture.md), every model from before a retraining leaves once the log has relearned. At 3bd0cf0f or shortly after, the script passed five times in a row on four
busy cores. The small node scored 92.2, 95.4, 97.6, 95.8 and 98.4, against 97.2, 95.8, 89.6, 95.8 and 96.6 without the mistake. The simulated pair passes too.
