# Ids from Parquet, MATLAB and savetxt are lost or changed

- State: fixed
- Rank: 2
- Promises: P97
- Scripts: `file_ids_are_changed`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_file_content.py::test_ids_are_the_same_in_every_format`

## How it showed

The ids were digests, `'f8 '` and `1.000000000000000000e+00`, so corrections found no sample.

## Cause

pandas keeps a range index in the metadata, a character matrix is padded, and CSV ids were always text.

## Fix

The readers take the range, remove the padding, and read integers that were written as floats. An id that a spreadsheet
has rounded is refused.

## Cost

Samples that were stored from such files have other ids, under which the store also looks for their rows
(journal/bugs/upgrade-changes-file-ids.md).

## Attempts that failed

None.
