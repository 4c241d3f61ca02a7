# A task whose number of targets depends on the rows trains on only some of them

- State: fixed
- Rank: 3
- Promises: P108
- Scripts: `task_target_count_comes_from_single_rows`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_user_code_failures.py::test_task_with_a_varying_target_count_keeps_or_refuses_all_labels`, `tests/tasks/test_varying_target_count.py`

## How it showed

A task that used `one_hot` without `num_classes` answered 200 at the accuracy of its largest class, and had no export.

## Cause

The guard took the number of targets from single rows, and any other number for a failure. A stored head of another size
than that of one label was dropped.

## Fix

The guard takes the joint result of all rows that raise nothing, if its further columns only pad a single row's values. A
stored head is dropped for its size only if the task's size is fixed. A blend omits a half of another size.

## Cost

One label with a large index widens the head to that size.
