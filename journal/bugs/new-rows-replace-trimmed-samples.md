# A log's new idle rows are taken for samples that it no longer has

- State: fixed
- Rank: 2
- Promises: P36, P103
- Scripts: `rolling_log_after_excerpt_drops_rows`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## How it showed

A mostly idle log without ids stored 30 of 100 new rows if its tail had been ingested first, a part had been cut out, or
it was sorted newest first. One edited label in a discrete rolling log also lost later rows.

## Cause

Once a file was a version of a recording, any of its other rows was paired with any unused equal sample.

## Fix

A gap between paired rows takes the samples next to its neighbours' (`storage/gaps.py`). Its other rows are new if the
file keeps the recording's order, and the gap has an unknown row or is at the file's edge. A recording marks where a file's
first row was added, since that sample follows no other. In 360 random histories of cut, thinned, moved and reversed logs,
the lost rows fell from 16,669 to about 300.

## Cost

Duplicates in those histories rose by 8%, nearly all in logs that were not recognised as versions before either. A few
recurring rows that are moved to a file's edge and also reordered are stored again.
