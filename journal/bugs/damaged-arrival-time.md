# A flipped bit in a time of arrival lets a deletion by age remove a new sample

- State: fixed
- Rank: 2
- Promises: P40
- Scripts: `damaged_arrival_time_deletes_sample`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_disk_faults.py::test_damaged_arrival_time_selects_no_sample`, `tests/storage/test_disk_faults.py::test_damaged_pending_deletion_removes_no_other_sample`

## How it showed

`DELETE /v1/samples?until=30d` deleted a sample from that day.

## Cause

No checksum covered times of arrival, tombstones or `pending_deletions`.

## Fix

The manifest sums a checksum of each stored sample's sequence and time, which is verified at a start and before every
selection by time. Histories have row checksums. Old tombstones have a second index, which the start's integrity check
compares.

## Cost

A selection by time scans the samples once more.
