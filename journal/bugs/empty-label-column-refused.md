# A column of only empty labels is refused for a task with several values

- State: fixed
- Rank: 3
- Promises: P85, P93, P110
- Scripts: `empty_label_column_is_refused`
- Found by: an independent model that tested files
- Tests: `tests/tasks/test_empty_labels.py::test_column_without_values_gives_missing_labels`

## How it showed

`samples relabel --label blockage=nan` failed with a shape error, as did tables whose blockage labels were all empty.

## Cause

A column takes its row shape from its values, so one without any had the shape (rows,).

## Fix

Such a column stands for missing labels of any size.
