# Two recordings with different sensors are merged if their common reading is constant

- State: fixed
- Rank: 2
- Promises: P36, P97
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/storage/test_repeated_ingest.py::test_files_with_different_sensors_are_joined_only_on_request`

## How it showed

With a fixed position in both files and no ids, deleting the first day deleted 273 of the second day's 300 samples.

The case was named `constant_reading_merges_recordings`.

## Cause

The first version of format 4 matched rows on whichever arrays two batches had in common.

## Fix

If each batch has an array that the other lacks, a row matches only through a reading that no other sample has.

## Cost

If a node gains one array and loses another at once, rows without ids whose readings repeat are stored again, as all
rows were in 0.3.0.
