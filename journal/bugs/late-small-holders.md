# The shared encoder does not learn a kind of site that only small holders have

- State: their updates now get their weight; an encoder that has already trained still learns less from them (open)
- Rank: 2
- Promises: C3, C4, C88
- Scripts: `late_small_holders_are_not_learned`, which still fails
- Found by: an independent model that tested training on real processes
- Tests: `tests/node/test_late_site.py::test_few_labels_get_their_weight_at_once_if_the_readings_predict_them`, `tests/node/test_late_site.py::test_small_holders_teach_a_trained_encoder_as_much_as_a_new_one` (expected to fail)

## How it showed

A roof had 1,500 labels. From entry 25 on, five poles of another kind of site stored 200 each. They stayed at 30 to 38, against 64 to 70 with all labels from the start.

## Cause

1. The shared encoder had discarded the poles' features, so their labels looked random, and their updates got the least weight of 0.05. Their 18 scored rows could not show the skill of
   the served heads or of `local` ([the remedy for large holders](late-site.md)). On one simulated seed of two, that happened even with all labels from the start.
2. With full weight, 1,000 labels still teach a trained encoder less than a new one. A linear head of a sixth pole scored 21 and 25 points less, 6 entries after their arrival. With a third seed the gap
   closed within 10 entries. Moving the weights back toward the initial ones narrows it, so the probable cause is that weight decay has removed the random features from which a new encoder starts.

## Fix

For the first cause, labels count as reliable if the kernel head on the readings has a significantly lower [held-out error](correlated-random-labels-get-weight.md) than both the linear head on the shared encoders and the mean target
(`compute_readings_lead`). That uses all rows, and the readings' head depends on no encoder. With leave-one-out error, which also gave the table, of 120 sets of 30 to 1,000 shuffled labels, none led by over 0.5 standard errors; the weight rises from 1 to 3.

The lead counts only once the encoders have learned from half as many labels as the task has rows. A younger encoder trails the readings without having discarded anything.
Before that condition, the lead raised two small holders' weights in the second entry of fault-free fleet 34, and the node `near` lost 0.4 to 1.8 points under seven roundings, 1.2 on average.
With it, that fleet runs as without the lead, where the mean is 0.8 (`test_readings_lead_gives_no_weight_while_the_encoder_has_learned_from_few_labels`).

The poles' mean score, 45 rounds after the first pole's labels:

| run | seed | before (for the script, at 2bb62d82) | after |
| --- | --- | --- | --- |
| simulated, late labels | 1, 2, 3 | 31, 28, 28 | 43, 35, 41 |
| simulated, labels from the start | 1, 2 | 54, 34 | 55, 55 |
| the script, at entry 130 | 1 | 30 | 36 |
| the script with `--variant together` | 0 | 38 | 38 |

## Cost

None was measured on `district` (seed 201): 81.2 against 80.8 at round 10, and 84.1 against 83.6 at round 20. The poles spent the same exposure, since a charge does not depend on the weight.
The roof scored 95 to 99, against 96 to 99. Holders with 30 labels seldom show a lead, and are not helped.

## Attempts that failed

- For the second cause, a freshness of 1 for the new labels changed nothing (36 against 38).
- Moving the weights 35 or 65% back to the initial ones at the arrival gained 7 to 19 points on the two seeds with a gap, in a lossless log. It was not built: replicas of 0.5.0 could follow it only as a deletion's
  retraining, and it would erase what absent holders and those with spent budgets have taught.
