# `--first-row-index 0` does not identify the file of its source

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested storage, as a lead
- Tests: `tests/runtime/test_files_without_ids.py::test_first_row_index_0_identifies_the_file_of_its_source`

## How it showed

A log of 10 equal rows was ingested with the option. A new recording of such rows that replaced it counted as a repeat, and was not stored.
A replaced file that the option had accepted was refused again at the next ingest without it.

## Cause

The command read the `file_id` only without the option, since its presence also requests the check.

## Fix

Only the comparison omits the `file_id`. The insertion saves it, also if no row is new.

## Cost

None.
