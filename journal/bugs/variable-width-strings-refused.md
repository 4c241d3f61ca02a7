# Class names in a `StringDType` array are refused

- State: fixed
- Rank: 3
- Promises: P90
- Scripts: none
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_strings_of_variable_width_become_names`

## How it showed

The error was "expected numbers, got StringDType() values".

## Cause

Only arrays of fixed width count as text.

## Fix

Such an array is converted as a list of its values is.
