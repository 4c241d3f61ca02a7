# After a restore of an earlier backup, a later backup loses its corrections

- State: fixed, except for the cases under Limit
- Rank: 2
- Scripts: `earlier_backup_undoes_later_corrections`
- Found by: an independent model that tested the storage fixes
- Tests: `tests/storage/test_corrections.py::test_later_backup_keeps_its_corrections_after_a_restore_of_an_earlier_one`

## How it showed

A replaced machine started from Monday's backup, and then from Tuesday's. A label returned to Monday's, a restored sample was deleted again, and `ingest` stored a sample that was deleted on Tuesday.
Release 0.5.0, which has no corrections file, kept Tuesday's state.

## Cause

The first start copied Monday's records to the new corrections file under its own lineage. Tuesday's backup lacked that lineage, so it took them for later corrections.

## Fix

A sample's history has the lineage and the version of its latest correction, and each copy of its record keeps them. A correction by 0.5.0 gets those of its first record.

## Cost

A history grows by 2 bytes, and by about 12 once its sample is corrected. The first start after an upgrade rewrites the histories of the corrected samples.

## Limit

From reading, the earlier state still wins for a sample that both backups have corrected if both are from 0.5.0, or if the later one has forgotten the lineage, after 32 further openings with corrections.
Deleting `identity.key.corrections` before the second restore avoids that, on a machine that has no corrections of its own.
