# A plain HDF5 file named `.mat` is transposed

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested files and deployment, as a lead
- Tests: `tests/runtime/test_file_content.py::test_hdf5_file_without_a_matlab_header_is_refused`

## How it showed

A square array that h5py had written was stored with its rows and columns exchanged. Other shapes were refused.

## Cause

Every HDF5 file was read in MATLAB's axis order.

## Fix

An HDF5 file without MATLAB's header is refused.

## Cost

A file in MATLAB's order but without its header must be saved as `.npz`.
