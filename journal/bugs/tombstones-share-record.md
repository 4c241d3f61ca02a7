# Deletions of two copies of an old store share one record

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested the operator's tools, as a lead
- Tests: `tests/storage/test_earlier_tombstones.py`

## How it showed

Release 0.3.0 deleted a sample, and the store was upgraded. A backup was restored, 0.3.0 deleted another sample, and the store was upgraded again.
After a further restore, the first sample was back, with real commands of both releases.

## Cause

A record's id follows from the sample's sequence and time of arrival. A tombstone has neither, so the migration gave it the next free sequence and the time 0.
Both deletions got one id, and the second record replaced the first.

## Fix

The migration derives a tombstone's record id from the hash of its sample's id.

## Cost

None. A store that 0.5.0 has already converted keeps its ids.
