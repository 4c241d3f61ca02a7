# A node leaves a better local model when the comparison becomes undecided

- State: fixed
- Rank: 2
- Scripts: `consecutive_frames_block_local_model`, `local_model_is_dropped_after_input_shift`
- Found by: an independent model that tested neighbours with different data, and one that tested the core
- Tests: `tests/mixture/test_consecutive_frames.py`, `tests/mixture/test_missing_evidence.py::test_undecided_comparison_keeps_only_a_local_model_that_its_score_has_selected`, `tests/mixture/test_missing_evidence.py::test_retained_local_model_stays_while_local_scores_more`, `tests/mixture/test_missing_evidence.py::test_removing_evidence_never_changes_the_source`

## How it showed

On frames in recorded order, a node served `local` for one round and then stayed 15 to 19 points below an unlinked node. After night samples had followed day samples,
another left `local` and deleted it, and fell from 53 to 14 at night.

## Cause

`local` needed a lead of half the margin in every round. The margin is infinite without scored rows, which `local` loses once its features follow a drive, and it is
wide if the gain differs between day and night. The frozen `local` then left after 10 rounds, whatever the rows showed.

## Fix

A `local` that its score has selected stays until `shared` is significantly better, or is measured to be as good on every task. The frozen one leaves under the same condition.
A `local` that only stood in for a weak log still needs half of the margin when that log catches up.
A model whose features stay correlated keeps its held-out predictions. It has no score, but is compared on the rows that the other model has scored.

As good means no lower in score, or within 2 points or two rows at no larger squared error. Without the two rows, a node with 30 held-out rows stayed on an equal `local`.

## Cost

A node that has selected `local` and then has no scored rows for either model keeps it, with `encoders_in_sync` false, even if `shared` later becomes better. A `validation_file` decides then.
