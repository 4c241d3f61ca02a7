# MATLAB files of one sample, or with complex readings, are misread or refused

- State: fixed
- Rank: 2
- Promises: P93, P99
- Scripts: `matlab_single_sample_misread`, `matlab_complex_readings_refused`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_file_content.py::test_matlab_7_3_with_one_empty_cell_and_complex_integers`, `tests/runtime/test_file_content.py::test_matlab_file_with_one_cloud_and_its_powers`, `tests/runtime/test_file_content.py::test_complex_bursts_of_variable_length`

## How it showed

An empty cell was stored as position (0, 0). One cloud, complex bursts and complex integers were refused with wrong
causes.

## Cause

pymatreader returns the dimensions of a single empty cell as its values, and reinterprets complex integers as floats.
Our reader did not recognise one reading of variable length, and reshaped complex rows before it split them.

## Fix

Version 7.3 is read with h5py. The two shape rules are corrected. The tests' files are written to the format's
description, not by MATLAB.

## Cost

h5py is a direct dependency.

## Attempts that failed

None.
