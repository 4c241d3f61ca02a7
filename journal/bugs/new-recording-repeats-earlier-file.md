# A new recording loses the rows that equal the whole earlier file

- State: fixed, except for a file that is truncated in place and for an exact lap, for which no fix is possible
- Rank: 3
- Scripts: `overwritten_recording_loses_first_rows`
- Found by: an independent model that tested the known issues
- Tests: `tests/cli/test_overwritten_files.py::test_recording_that_replaces_a_file_of_equal_rows_is_refused`, `tests/cli/test_overwritten_files.py::test_node_holds_each_row_of_recordings_that_start_with_a_stop`

## How it showed

A file of 40 rows of a parked vehicle was replaced by one of 40 equal rows and 100 others. `ingest` stored only the last
100.

## Cause

A file that repeats every known row of its path continues that source.

## Fix

If a file's first two rows are equal, `ingest` passes its inode and generation as `Source.file_id`, with the index of its first other row. The history of the source's second row keeps that id.
Another file at the path is refused unless the source has that other row too. The message names the source's id for the same recording, and a new `--source` for another.
Release 0.5.1 had this check only if the whole earlier file was one stop. [Declared keys](../sample-keys.md) removed it, which lost 40 rows in the script again.

## Cost

A log that `rsync` replaces is refused while all its ingested rows are equal, unless the command has `--source`. A log that grows in place is not. Each history has one more byte.

## Why the rest has no fix

Two histories end in the same store, command line, path, inode, generation, birth time and bytes: a logger appends 100 rows to its 40, or it truncates the file and writes the same 40 and those 100.
`ingest` runs only afterwards, and a file system keeps no record of a truncation. Modification and change times are those of the last write in both.
So each rule gives both one outcome. Storing 140 rows again duplicates every growing log, and a refusal ends the manual's `ingest` of a grown file, whose first rows are often a stop.

A logger that truncates its file keeps the inode, so its new recording has the path, the identity and the bytes of a grown log. The right totals are 180 and 140, and a refusal would stop each log that begins with a stop.
A new recording that repeats an earlier file of differing rows, such as an exact lap, cannot be told from a log that `rsync` has delivered. A source of an earlier release has no `file_id`.
In these cases the skipped rows equal stored ones in every array. Ids, or a `--source` for each recording, avoid them.

## Check of the argument

Another model, which wrote none of this code, checked the argument and agrees. It ran both histories on one path: inode, generation, birth time and bytes were equal in each, before and after the second write,
and only the times of the last write remained. The same holds for an exact lap and a log that `rsync` delivers, which both have a new inode.
One rule would lose no row: to refuse a file that grows while all its ingested rows are equal. It affects only a log that was ingested during its first stop, but the manual accepts that log, so it is no fix.
