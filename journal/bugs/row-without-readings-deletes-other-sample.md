# A restore deletes a sample whose id a deleted row without readings had

- State: fixed
- Rank: 2
- Found by: an independent model that tested the fixes of storage, as a lead
- Tests: `tests/storage/test_corrections.py::test_deletion_of_a_row_without_readings_leaves_the_backup_of_its_id_alone`

## How it showed

After a wipe, a row with a missing reading reused an id and was deleted. The restored backup then lost its own sample of that id.

## Cause

`matches_readings` accepts a side without readings, since a sample may gain them.

## Fix

A history never loses a hash. A record that lists a sensor as missing, and has no reading, therefore belongs to no sample with that sensor's reading.

## Cost

None: such a record still applies to a sample without readings.
