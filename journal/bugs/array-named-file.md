# A sensor or task named `file` cannot be exported or sent

- State: fixed
- Rank: 3
- Promises: P84, P90
- Scripts: none
- Found by: a reading of the code
- Tests: `tests/runtime/test_sample_export.py::test_arrays_may_have_the_names_of_numpy_parameters`

## How it showed

Writing the arrays raised `TypeError`.

## Cause

`numpy.savez` takes the names as keyword arguments, beside its own.

## Fix

The members are written with `zipfile`.

## Cost

None.
