# MATLAB struct matrices lose samples, and flat rows are permuted

- State: fixed
- Rank: 1
- Promises: P91, P93
- Scripts: `matlab_struct_matrix_drops_samples`, `matlab_flat_rows_are_scrambled`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_label_types.py::test_matlab_values_of_unknown_order_are_refused`

## How it showed

Of 3 x 100 structs, 3 were stored. Column-major rows were reshaped as row-major.

## Cause

pymatreader takes `len()` elements of a struct array. The reshaping of tables' rows was applied to MATLAB files.

## Fix

Files are read with SciPy and h5py alone, and pymatreader is gone. Both cases are refused, since their order is unknown.

## Cost

None.

## Attempts that failed

None.
