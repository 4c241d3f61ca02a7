# A backup returns a reading that a sample was restored without

- State: fixed
- Rank: 2
- Found by: an independent model that tested the fixes of storage, as a lead
- Tests: `tests/storage/test_corrections.py::test_sample_that_was_restored_without_a_sensor_does_not_get_it_from_a_backup`

## How it showed

A sample was deleted, and restored with one of its two sensors. After a restore of an older backup it had both.

## Cause

The restoration's record replaced that of the deletion, and had only labels.

## Fix

The record lists the `removed_sensors`, and the import removes their readings as a withdrawal.

## Cost

The record has the sensors' names, and is written again when an ingest returns one.
