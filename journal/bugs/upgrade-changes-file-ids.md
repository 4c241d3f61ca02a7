# After the upgrade, a file whose ids are now read differently is stored twice

- State: fixed
- Rank: 2
- Promises: P89, P91, P152
- Scripts: none
- Found by: an independent model that tested the fixes of the file readers
- Tests: `tests/compatibility/test_earlier_ids.py::test_repeated_ingest_adds_only_rows_with_new_ids`

## How it showed

A file of 50 rows, of which 10 were deleted, gave 90 samples when it was ingested again after the upgrade.

The case was named `upgrade_changes_file_ids`.

## Cause

The fix of journal/bugs/file-ids-changed.md changed the ids of files from `np.savetxt` and pandas.

## Fix

In a migrated store, a row with an unknown id is also looked up under the earlier spellings of that id, and under its
derived id (`storage/legacy_ids.py`). Only an equal sample from before the migration matches. One with a derived id is
paired with a single given id.

## Cost

The samples keep their earlier ids, which `samples list` shows. A new row with an integer id counts as stored if it
equals an unpaired earlier sample without an id, as P97 states for equal rows. Each new row takes a few more lookups in
such a store.
