# A fork's loser ends its blend although the winning branch is worse for it

- State: fixed
- Rank: 2
- Promises: P63, P65
- Scripts: none
- Found by: the fault search, in seed 81018, which was the only failure among 81000 to 81023
- Tests: `tests/simulator/test_few_labels.py::test_loser_of_a_fork_keeps_its_score_although_its_rows_cannot_show_the_loss`

## Resolution

There is no blend that ends. The lost branch keeps its weight in [the mixture](../mixture.md) until the winner is clearly better.

## How it showed

A node with 496 labels trained apart for its first 12 rounds, and scored 89.4. After the heal its blend scored 90 to 91 for 10 rounds, and
the winning branch alone then settled at 84. The seed also fails at e8aefe6.

## Cause

When the blend ended, 45 held-out rows gave the winner -4.4 points with a margin of 12.7. The node has too many rows to take
[earlier models](few-labels-fall-below-best.md).

## Attempts that failed

A blend that lasts while the held-out gain is negative at all only delayed the failure from round 25 to 31. It also keeps equal models
blended, which `test_blend_lasts_while_the_losing_branch_is_better_in_score_and_error` forbids.
