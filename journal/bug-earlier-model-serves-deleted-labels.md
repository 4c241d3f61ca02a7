# Small holders keep answering from another holder's deleted wrong labels

- State: fixed where the log relearns the holder's site
- Rank: 2
- Promises: C66, C67
- Scripts: `small_holders_keep_deleted_wrong_labels`
- Found by: an independent model that tested [the fix for spent budgets](bug-deletion-erases-spent-holders.md)
- Tests: `tests/node/test_spent_holders.py::test_small_holders_stop_answering_from_deleted_labels_if_the_log_relearns_their_site`, `tests/mixture/test_selection.py::test_overdue_slot_has_weight_only_if_its_gain_is_a_relevant_part_of_the_variance`

## How it showed

Four poles had 40 to 200 labels of one area. A roof deleted 1,200 wrong labels of another area, and stored the right ones. After 90 rounds, the poles scored 20 to 60 there, and matched the deleted
labels on 26 to 73% of the requests. At 2bb62d82 they scored 70 to 82, and matched 14 to 16%.

## Cause

A holder that had used its privacy budget kept its model from before the retraining for any lower error on its 4 to 18 held-out rows. Those rows say nothing about the deleted labels' area.
A protected slot kept a weight of 0.2 even at over twice the current model's error, through its prior.

## Fix

After the first 24 entries, such a slot has weight only if its error on the own and the pooled rows is lower by 5% of the targets' variance. In three runs of the tests' fleets,
no gain lay between 3.5 and 6.5%. On real processes, with a limit of 4% and another seed, the poles scored 53 to 85, and matched 13 to 14%.

A limit on the ratio of the errors cannot separate the two cases: the earlier model's was lower by a factor of up to 1.9 in the first, and of only 1.1 on one pole in the second.
Multiplying the pooled ratio by the node's own lower error overstated the gain beside neighbours with tiny errors, and failed on one seed of three.

## Cost

The poles lose the earlier model's small gain on their own area: 94 to 96, against 95 to 98.
A holder whose site the log has lost still serves its earlier model, and so the deleted labels wherever it has no rows.
