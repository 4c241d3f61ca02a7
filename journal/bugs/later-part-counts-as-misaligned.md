# A running node refuses the middle of a valid file

- State: fixed
- Rank: 3
- Scripts: `alignment_check_refuses_middle_of_file`, `second_lap_is_refused_between_requests`
- Found by: an independent model that tested the fixes of storage, and one that tested those of upgrades
- Tests: `tests/runtime/test_files_without_ids.py::test_only_the_first_part_of_a_file_is_checked_for_a_miscounted_index`

## How it showed

A new file of 20,100 rows was stored up to row 20,000, and refused there on each retry. No release had this bug.

## Cause

The check for a miscounted `--first-row-index` ran on each part of a file, and every later part has such an index.

## Fix

It runs in the comparison before the first write, on the first part alone, and only for an index that the user gave.

## Cost

The client marks that part with `is_first_part`, which a node of 0.5.0 refuses. A client of 0.5.0 gets no check.
