# A neighbour's rows end the rollout of a node with many consecutive frames

- State: fixed
- Rank: 1
- Scripts: `neighbor_ends_rollout_of_consecutive_frames`
- Found by: an independent model that tested neighbours with different data
- Tests: `tests/mixture/test_missing_evidence.py::test_neighbor_does_not_replace_the_model_of_a_node_with_many_correlated_rows`, `tests/mixture/test_missing_evidence.py::test_gain_of_a_neighbor_does_not_offset_the_loss_of_a_node_with_many_labels`, `tests/mixture/test_missing_evidence.py::test_removing_own_evidence_never_removes_the_retained_model_of_a_node_with_many_labels`

## How it showed

A node with 1,500 consecutive frames reported its neighbour's gain, deleted its replaced model, and fell from 79 to 10.

## Cause

Such frames give no scored rows, and an empty comparison never vetoed. The node's residuals counted as about one row against 30 pooled ones.

## Fix

From 200 labels of a task on, a node needs a comparison and 10 independent held-out rows of that task. Without them, the rollout stays open with a
`required_action`, and the neighbours' reports give the new model no weight. The same holds for a lost branch. With them, a pooled gain counts as 0 in the test for a
loss, and for fewer rows the more labels the node has. Each task's own comparison can veto, where only the mean over the tasks could.

A task whose labels are all equal, as at a site without blockage, needs no rows. A first version kept its rollout open, since no model has an error there.

## Cost

A node with only consecutive frames needs a `validation_file` or a promotion to end any rollout, also to a better encoder.
