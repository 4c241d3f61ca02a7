# Small holders keep answering from another holder's deleted wrong labels

- State: fixed for the answers; open for the cases under What remains
- Rank: 2
- Promises: C66, C67
- Scripts: `small_holders_keep_deleted_wrong_labels`
- Found by: an independent model that tested [the fix for spent budgets](deletion-erases-spent-holders.md)
- Tests: `tests/node/test_spent_holders.py::test_small_holders_stop_answering_from_deleted_labels_if_the_log_relearns_their_site`, `tests/mixture/test_selection.py::test_overdue_slot_has_weight_only_if_its_gain_is_a_relevant_part_of_the_variance`, `tests/node/test_spent_holders.py::test_small_holders_stop_answering_from_deleted_labels_if_the_log_loses_their_site`, `tests/model/test_distillation.py`; expected to fail: `tests/node/test_spent_holders.py::test_earlier_encoders_lose_the_features_of_deleted_labels_whose_readings_resemble_the_own`, `tests/model/test_distillation.py::test_accepted_student_is_as_accurate_as_its_teacher`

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

## Distillation

A holder whose site the log has lost kept its earlier model, and so matched the deleted labels of another area on 44 to 72% of the requests, where chance is 12.5%.
Such a slot's encoder is now distilled (`model/distillation.py`). The student starts from the retrained log's weights, and learns the earlier encoder's embeddings of the node's own readings, in 600 steps.
It replaces that encoder if its error on the held-out rows is under 30% of the embeddings' variance. The slot then needs only a lower error than the current model's.
In the test's fleet, the poles keep 91 to 94 on their own area, and match the deleted labels on 11 to 18%.

These are accuracies of two poles on two seeds, with refitted heads:

| encoder | own area, 200 rows | own area, 40 rows | deleted labels |
| --- | --- | --- | --- |
| The earlier one | 92 to 94 | 92 to 93 | 52 to 75 |
| The retrained log's | 82 to 83 | 73 to 78 | 12 to 14 |
| A student of the stored readings | 87 to 89 | not run | 12 to 14 |
| Of convex combinations of two | 94 to 95 | 86 to 92 | 12 to 15 |
| **With noise of 0.3 standard deviations** | 94 to 95 | 92 to 94 | 12 to 16 |
| With noise of 1 | 94 to 95 | 93 to 94 | 22 to 47 |

## Cost

About a second of CPU time for each slot and default encoder, over four rounds. A late round takes one step, and a restart begins anew. Only simulated readings were measured.
With three real nodes on one core and rounds of a second, it took 13 to 27 rounds, and at most 0.45 s of each. A slot without weight can leave before that.
The student's accuracy is not compared with the teacher's. In-process, on one seed each of MLPs, batch normalisation and a CNN, it was 1 to 5 points lower with 60 rows, and between 1.4 lower and 1.6 higher with 100 to 200.
The backup may hold only shared weights, so a snapshot's record keeps those too. They serve again after a wipe, until the next distillation.

## What remains

- The earlier encoder stays, with a warning, if the student is rejected or the encoder raises an exception. It also stays on a node with under three held-out rows.
- If the deleted labels belong to readings like the node's own, the student keeps their features: a probe scores 76. No head of the node uses them, unless its own labels agree.
- A student is accepted by its embeddings, and its accuracy is never compared with the teacher's. In-process, students that started from the initial weights were accepted in 10 of 10 sets of 30 or 60 rows.
  They scored 14 to 19 points less than the teacher with 30 rows, and 8 to 10 less with 60. With 20 rows, all 5 were rejected. A node's student starts from the retrained log's weights: with 60 rows, it lost 1 to 5 points in the trials of the fix, and none in the test's fleet. No fix has been tried.
