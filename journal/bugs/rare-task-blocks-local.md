# A few blockages keep a node on a far worse shared encoder

- State: fixed
- Rank: 1
- Scripts: `rare_blockages_block_local_model`
- Found by: an independent model that tested neighbours with different data
- Tests: `tests/mixture/test_missing_evidence.py::test_undecided_task_does_not_hide_the_gain_of_another`, `tests/mixture/test_missing_evidence.py::test_loss_in_one_task_vetoes_a_rollout_beside_an_undecided_task`

## How it showed

With the default tasks and 1% of blockages, a node with 1,000 labels stayed on `shared` for 150 rounds, 25 to 42 points below an unlinked node.

## Cause

Only the mean over the tasks was tested. F1 on a few held-out blockages has a margin above any gain of the other task.

## Fix

A comparison keeps each task's result. The tasks that differ significantly choose the source, and the mean of all decides only if there is none.
The model that loses is frozen as before, so it keeps its weight in a task that it predicts better.

## Cost

Each task is a test of its own, so a node with several tasks switches by chance somewhat more often. That rate was not measured.
