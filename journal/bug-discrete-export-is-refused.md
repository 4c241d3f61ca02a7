# An export of a discrete sensor is refused as a copy

- State: open
- Rank: 3
- Promises: I46
- Scripts: `discrete_export_is_refused`
- Found by: an independent model that tested the latest repairs
- Expected to fail: `tests/storage/test_discrete_export.py`

## How it showed

A node had two independent days of a sensor with two binary values, with 15,000 rows each. After a wipe, it ingested the first day's file and then its own export.
The export's second request was refused, which left 20,000 of 30,000 samples. Of the remedies in the message, `skip` stored no row, and `store` all 30,000. No release had this.

## Cause

The [check for exported copies](bug-export-after-moved-file-duplicates.md) needs only two rows of a request that equal a stored file's at the same indices. It ignores the rows that differ there, which show another recording.
