# A task whose number of targets depends on the rows trains on only some of them

- State: open: if `compute_targets` returns a number of columns that depends on the labels, as `one_hot` without `num_classes` does, the node logs it once and trains on the rows of the most common number.
- Rank: 3
- Promises: P108
- Scripts: `task_target_count_comes_from_single_rows`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_user_code_failures.py::test_task_with_a_varying_target_count_keeps_or_refuses_all_labels`

## How it showed

Such a task answered 200 at the accuracy of its largest class.

## Cause

The guard takes any other number of columns for a failure of those rows.

## Fix

None was tried. Padding with zeros would be right only for `one_hot`, and a refusal would let one bad label stop a whole
task. The documents now state the requirement.
