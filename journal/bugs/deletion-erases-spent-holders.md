# One holder's deletion erases what holders with spent privacy budgets had taught

- State: fixed for those holders; open for the cases under Cost
- Rank: 1
- Promises: C3, C41, C66, C67
- Scripts: `deletion_erases_holders_with_spent_budgets`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_spent_holders.py`, `tests/sync/log/test_retraining.py::test_entries_with_a_used_budget_do_not_complete_the_relearning`, `tests/node/test_slot_timing.py::test_model_from_before_a_retraining_stays_while_the_relearning_is_incomplete`, `tests/mixture/test_selection.py::test_overdue_slot_stays_only_while_it_has_the_lower_error`, `::test_protected_slot_stays_without_weight_and_serves_once_it_is_better`, `tests/sync/log/test_privacy_budget.py::test_wiped_holder_still_reports_the_weight_on_which_it_has_spent_its_budget`; expected to fail: `tests/node/test_spent_holders.py::test_shared_encoder_keeps_the_spent_holders_site_for_the_other_nodes`

## How it showed

Five poles had 200 labels each and spent budgets. A roof replaced its 1,500 samples by 2,500 others. The poles fell from 72 to 31 for good, where one alone scored 40.
In the test's fleet they fell from 82 to 65. The new labels alone, without a deletion, took two poles from 83 to 74.

## Cause

The roof's steps and their decay overwrite the poles' site, and the poles cannot send updates any more. Their earlier model left after 24 entries, as if the log had relearned it.
Without a deletion, the new labels lowered the snapshots' priors at once. So those left for lack of weight, before the log had lost the site.

## Fix

- Entries for which a holder has used a finite budget do not count as relearning. After the first 24, its earlier models stay only while they have a [clearly lower error](earlier-model-serves-deleted-labels.md) than the current one.
- On a holder with a spent budget, a slot does not leave for lack of weight until the logs have converged, if it is the last model before a retraining or precedes a growth of the fleet's weight by a quarter.
  With only the first rule, one pole of five lost its slots on real processes, and ended at 41 after 64.
- If the retraining erases over two thirds of the weights, the earlier models consist mostly of deleted labels, and leave as before.
- A wipe loses the record of a holder's contributions, so it reported no spent weight. With four of the five poles wiped, the deletion erased 50% of the weights in place of 30%.
  Such a holder now reports all its weight, also if it had spent its budget on a lost branch. Its labels still count as no evidence.

On real processes the poles' mean now stays at 62 (seed 0). In a simulation, a deleter is killed 3 rounds after deleting a wrong batch: its neighbour with 40 labels
fell from 85 to 63, and now goes from 89 to 87.5.

## What failed

| attempt | result |
| --- | --- |
| Continue a private log from the earlier encoder, on the pole's own labels | The deleted site's probe fell from 84 to 17, but the pole from 82 to 67. From the initial weights it reached 61. |
| The same from half of the earlier weights | 65 |
| A firmer anchor, with a training fraction of 0.1, and no erasure | The shared encoder's probe keeps the poles' site (76 to 71), but also the deleted one (85 to 81), and learns the new one only to 36 |
| The same with 0.4 | It loses both, at 36 and 38, and learns the new one to 80 |

## Why the shared encoder cannot keep their site

Take two fleets in which the roof's and the poles' sites are swapped, and whose logs have reached the same weights. Entries hold only sums, the roof's samples are erased, and spent holders may release nothing.
So all that can retrain the log is equal in both, yet one must keep the site that the other must unlearn. A fix needs a further release by the poles, beyond their budget or from a part of it that is reserved,
or state that separates each holder's part of the weights. Both change the protocol. On the poles themselves their readings separate the sites, which [the distillation](earlier-model-serves-deleted-labels.md#distillation) uses.

## Cost

- Such a holder keeps serving a frozen model without a time limit, if that is better on its rows. Its encoder is distilled, and keeps what the deleted labels have taught about the holder's own readings. The shared encoder unlearns as before.
- A protected slot is refitted and stored even without weight.
- These still end on the retrained log or on `local`: holders after a deletion that erases over two thirds, nodes that never contributed, holders without a budget beside spent ones, and a holder that has itself withdrawn a fifth of its rows since the last retraining.
  The model from just before the retraining is not in the backup, so a wipe loses it.
