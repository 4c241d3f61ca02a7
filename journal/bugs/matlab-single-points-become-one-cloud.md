# A MATLAB file of single points can become one sample

- State: fixed
- Rank: 3
- Promises: P93, P96
- Scripts: none
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_ambiguous_layouts.py::test_matlab_file_with_as_many_single_points_as_beams`

## Resolution

The original shapes are matched with `input_shape` ([sample files](../sample-files.md#ragged-rows-and-matlab-shapes)).

## How it showed

Readings of shape (4, 1, 3) with four beam indices gave one sample. 0.3.0 reads that file correctly.

## Cause

Axes of size 1 are removed first. The file then equals one with a single cloud and the powers of its four beams.

## Attempts that failed

None was built. Counting rows by the labels would misread one cloud with that many points, so the reader needs the original shapes.
