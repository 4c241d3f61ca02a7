# Boolean labels are stored inverted

- State: fixed
- Rank: 1
- Promises: P90, P95, P110
- Scripts: `boolean_labels_are_inverted`, `boolean_column_with_gaps_is_inverted`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_label_types.py::test_client_sends_booleans_and_names_with_missing_labels`, `tests/runtime/test_label_types.py::test_matlab_logicals_name_their_classes`

## How it showed

With `classes = ["yes", "no"]`, `[True, None, ...]` and MATLAB logicals stored True as `no`.

## Cause

A missing row, or SciPy, turned the booleans into numbers, and a number is a class index.

## Fix

The client sends such a column as a packed array of booleans. The MATLAB reader keeps logical types.

## Cost

A MATLAB file with a column of named classes is read twice, since SciPy drops imaginary parts when it keeps types.

## Attempts that failed

The first fix missed columns of shape (rows, 1), and -1 as the missing label.
