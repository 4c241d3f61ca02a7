# An older relabelling in the corrections file undoes a later correction of the same sample

- State: fixed
- Rank: 2
- Scripts: `older_relabelling_undoes_later_correction`, also with `--machine`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_later_relabelling_of_two_machines_stays_and_so_does_a_deletion`, `tests/storage/test_corrections.py::test_older_relabelling_undoes_no_correction_of_a_copy_under_release_0_5_0`

## How it showed

Two samples were relabelled. An earlier copy of the store, on a spare machine or under 0.5.0, then deleted one and gave the other a third label. Back beside the first file, both had the older label.

## Cause

The import applied each record of a lineage that the store lacked, also if the file lacked the store's own correction of that sample.

## Fix

Only a restoration ends a deletion. Each correction has its time, which decides between two that were made without each other. Release 0.5.0 stores none, so its differing relabelling of the same stored sample counts as the later one.

## Cost

A history has 1 more byte, or 9 after a correction. The order of two machines' corrections depends on their clocks, and an ingest after a wipe renews the time of those that it repeats.
A sample that 0.5.0 restored after a backup stays deleted when that backup returns, until `--restore-deleted`. The record of a sample that was restored, or ingested after a wipe, still replaces a correction by 0.5.0.
