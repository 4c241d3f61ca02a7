# A new recording loses the rows that equal the whole earlier file

- State: open. [Declared keys](../sample-keys.md) removed the check of the inode that Fix describes; a `--source` for each recording avoids the loss
- Rank: 3
- Scripts: `overwritten_recording_loses_first_rows`
- Found by: an independent model that tested the known issues
- Tests: expected to fail: `tests/storage/test_sources.py::test_new_recording_that_starts_with_the_whole_earlier_file_keeps_its_first_rows`

## How it showed

A file of 40 rows of a parked vehicle was replaced by one of 40 equal rows and 100 others. `ingest` stored only the last
100.

## Cause

A file that repeats every known row of its path continues that source.

## Fix

`ingest` passes the file's inode and generation as `Source.file_id`, and the store keeps that of a path's latest source. Another file is refused if the source has two or more rows, all equal, and the file
starts with that row. The message names `--first-row-index=0` for the same recording, and `--equal-rows=store` for a new one. Over HTTP the id is a header, which a node of 0.5.0 ignores.

## Cost

A log that `rsync` replaces is refused while all its ingested rows are equal, until one command has `--first-row-index=0` or `--source`. A log that grows in place is not.
The table `sources` has a second row for each path.

## Why the rest has no fix

Two histories end in the same store, command line, path, inode, generation, birth time and bytes: a logger appends 100 rows to its 40, or it truncates the file and writes the same 40 and those 100.
`ingest` runs only afterwards, and a file system keeps no record of a truncation. Modification and change times are those of the last write in both.
So each rule gives both one outcome. Storing 140 rows again duplicates every growing log, and a refusal ends the manual's `ingest` of a grown file, whose first rows are often a stop.

A logger that truncates its file keeps the inode, so its new recording has the path, the identity and the bytes of a grown log. The right totals are 180 and 140, and a refusal would stop each log that begins with a stop.
A new recording that repeats an earlier file of differing rows, such as an exact lap, cannot be told from a log that `rsync` has delivered. A source of 0.5.0 has no `file_id` until it grows.
In these cases the skipped rows equal stored ones in every array. Ids, or a `--source` for each recording, avoid them.

## Check of the argument

Another model, which wrote none of this code, checked the argument and agrees. It ran both histories on one path: inode, generation, birth time and bytes were equal in each, before and after the second write,
and only the times of the last write remained. The same holds for an exact lap and a log that `rsync` delivers, which both have a new inode.
One rule would lose no row: to refuse a file that grows while all its ingested rows are equal. It affects only a log that was ingested during its first stop, but the manual accepts that log, so it is no fix.
