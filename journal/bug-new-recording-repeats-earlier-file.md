# A new recording loses the rows that equal the whole earlier file

- State: open
- Rank: 3
- Scripts: `overwritten_recording_loses_first_rows`
- Found by: an independent model that tested the known issues
- Tests: `tests/storage/test_sources.py::test_new_recording_that_starts_with_the_whole_earlier_file_keeps_its_first_rows`

## How it showed

A file of 40 rows of a parked vehicle was replaced by one of 40 equal rows and 100 others. `ingest` stored only the last
100.

## Cause

A file that repeats every known row of its path continues that source.

## Fix

None is possible from what `ingest` can see. A log that has grown from 40 to 140 rows has the same path and the same
bytes. If `rsync` delivers it, it also has a new inode and new times, while a logger that truncates its file keeps the
inode for a new recording. The right totals are 140 and 180, so any answer is wrong for one, and a refusal would stop
the periodic `ingest` of each log that begins with a stop. The skipped rows equal stored ones in every array. Ids, or a
`--source` for each recording with `--equal-rows store`, avoid the case.

Another model checked the argument. It holds for the right total. Refusing such a file is possible, though, at the price of refusing a grown log, so the bug stays open.
