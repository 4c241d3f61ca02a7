# An upgrade after a return to 0.5.0 undoes the corrections made in between

- State: fixed
- Rank: 3
- Scripts: `second_upgrade_repeats_old_corrections`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_store_that_release_0_5_0_has_corrected_since_is_no_old_copy`

## How it showed

A sample that 0.5.0 had restored was deleted again, and another got its earlier label.

## Cause

Release 0.5.0 drops the manifest's lineages, so its store counted as a backup that lacks every record.

## Fix

The table `sources`, whose rows 0.5.0 keeps, also has the latest lineage. If that shows that the store had all records, the store's own corrections replace the file.

## Cost

Each correction writes one more row.
