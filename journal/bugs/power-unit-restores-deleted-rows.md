# Setting `power_unit` to `db` makes a repeated ingest restore deleted rows and duplicate the others

- State: fixed
- Rank: 1
- Promises: P89, P91
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_power_unit_change.py`

## Resolution

Since 0.5.0, such a file is refused, and only a relabelling or a deletion replaces the labels ([sample keys](../sample-keys.md)).

## How it showed

A file with positive powers in dB had been read as linear, and 100 of its 300 samples were deleted. After the upgrade
steps there were 500 (`power_unit_step_restores_deleted`). With ids, every ingest failed with a conflict.

## Cause

Labels are converted before they are hashed, so another unit gave other ids and fingerprints.

## Fix

Such rows also carry the labels that they had as linear powers. A sample that arrived with those is the same one: it
stays deleted or relabelled, or else gets the right label.

## Cost

Positive powers in dB take twice the bytes in a request. Without ids, they are recognised only with the sensors and
tasks of their first ingest.
