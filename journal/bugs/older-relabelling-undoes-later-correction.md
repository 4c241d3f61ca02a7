# An older relabelling in the corrections file undoes a later correction of the same sample

- State: fixed, except for the case under Limit
- Rank: 2
- Scripts: `older_relabelling_undoes_later_correction`, also with `--machine`; `relabelling_undoes_earlier_release_deletion --labels`; `restored_sample_stays_deleted_after_restore` shows the limit
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_corrections.py`. [Versions](../sample-keys.md) have replaced the fix below, and the tests that imitated 0.5.0 went with it, so the limit has none

## How it showed

Two samples were relabelled. An earlier copy of the store, on a spare machine or under 0.5.0, then deleted one and gave the other a third label. Back beside the first file, both had the older label.

## Cause

The import applied each record of a lineage that the store lacked, also if the file lacked the store's own correction of that sample.

## Fix

Only a restoration ends a deletion. Each correction has its time, which decides between two that were made without each other. Release 0.5.0 stores none, so its differing relabelling of the same stored sample counts as the later one.

## Cost

A history has 1 more byte, or 9 after a correction. The order of two machines' corrections depends on their clocks, and an ingest after a wipe renews the time of those that it repeats.
The record of a sample that was restored, or ingested after a wipe, still replaces a correction by 0.5.0.

## Limit

A sample that 0.5.0 restored after a backup stays deleted when that backup returns, until `--restore-deleted`. Before this fix, a later relabelling brought it back.
Release 0.5.0 marks no restoration, so the store and the record equal those of a deletion after a return to that release. Keeping the deletion loses nothing that the file does not have.
