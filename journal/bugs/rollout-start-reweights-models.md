# The start of a rollout changes a small node's mixture, and lowers its score

- State: open
- Rank: 2
- Found by: [the audit `rollout`](../release-0.6.0-audits.md#regressions), seeds 10201 to 10203
- Tests: none

## How it showed

A camera node with 212 labels served the mean of three models, of rounds 18, 24 and 58, and scored 58.7 on 317 test rows. When its encoder was replaced, it fell to 56.2, which is 3.2 points below its best level.
It was back within 2 points after about 10 rounds, and at 59.0 after 15.

## What is known

The status gives the weights of the earlier models:

| round | model of round 18 | of round 24 | of round 58 | score |
| --- | --- | --- | --- | --- |
| 59 | 0.38 | 0.31 | 0.31 | 58.7 |
| 60 | 0.56 | | 0.44 | 58.7 |
| 62 | 0.90 | | 0.10 | 56.2 |
| 75 | 0.71 | | 0.29 | 58.4 |

The rollout's first job removed one of the three, and the next two moved the weight to the oldest. The node had scored 55.8 in round 18.
The new encoder had no weight, and no local expert answered. Why the weights moved was not traced.

With seeds 10202 and 10203, a node lost 1.3 and 1.6 points in the job that removed the third model, and had regained at most 0.4 after 90 rounds.
