# After a restore of an earlier backup, a later backup loses its corrections

- State: fixed, except for the case under Limit
- Rank: 2
- Scripts: `earlier_backup_undoes_later_corrections`
- Found by: an independent model that tested the storage fixes
- Tests: `tests/storage/test_corrections.py`. [Versions](../sample-keys.md) have replaced the fix below, and the tests that imitated 0.5.0 went with it, so the limit has none

## How it showed

A replaced machine started from Monday's backup, and then from Tuesday's. A label returned to Monday's, a restored sample was deleted again, and `ingest` stored a sample that was deleted on Tuesday.
Release 0.5.0, which has no corrections file, kept Tuesday's state.

## Cause

The first start copied Monday's records to the new corrections file under its own lineage. Tuesday's backup lacked that lineage, so it took them for later corrections.

## Fix

A sample's history has the lineage and the version of its latest correction, and each copy of its record keeps them. A correction by 0.5.0 gets those of its first record.

That left any earlier backup from 0.5.0, and a later one that has forgotten the lineage after 32 further openings with corrections. For those records, the sample's own history decides.
A record is skipped if the history descends from the same stored sample, has all of the record's relabellings, and has a further relabelling, deletion or restoration.

## Cost

A history grows by 3 bytes, and by about 12 once its sample is corrected. The first start after an upgrade rewrites the histories of the corrected samples.

## Limit

Release 0.5.0 did not record a restoration. If it stored a deleted sample again with its labels between the two backups, the later one looks like a backup from before the deletion, and the sample is deleted again.
Deleting `identity.key.corrections` before the second restore avoids that, on a machine that has no corrections of its own.
