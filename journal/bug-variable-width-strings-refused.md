# Class names in a `StringDType` array are refused

- State: open: The client refuses class names in a NumPy `StringDType` array; pass a list.
- Rank: 3
- Promises: P90
- Scripts: none
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_strings_of_variable_width_become_names`

## How it showed

The error was "expected numbers, got StringDType() values".

## Cause

Only arrays of fixed width count as text.

## Attempts that failed

None was made. It was found too late to test a fix.
