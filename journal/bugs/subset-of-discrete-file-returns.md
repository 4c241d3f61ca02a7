# Without ids, deleted rows of a discrete sensor return in a file that is unlike their own

- State: fixed
- Rank: 3
- Promises: P89
- Scripts: none
- Found by: a check of the fix for journal/bugs/equal-rows-of-two-files.md
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

A random quarter of a deleted file with four states was stored. Release 0.3.0 skipped it.

## Cause

Such a subset has the same distribution as a new recording, which must be stored (P103).

## Fix

Subsets that chance does not explain are now skipped: every n-th row, all rows with some values, and rows in order that
hold more information than their choice. A random search over 12 kinds of sensor counted the histories in which deleted
rows returned:

| subset | before | now |
| --- | --- | --- |
| Every n-th row | 24 | 2 |
| All rows with some values | 19 | 3 |
| A random quarter, in order | 35 | 21 |
| A shuffled third | 23 | 23 |

For a shuffled subset of independent rows no fix is possible, since any rule treats it and a new file alike.

## Attempts that failed

A refusal of every file that the deleted rows contain would refuse ordinary files. After 400 deleted rows of four states,
they contain 1,000 of 1,000 new files of 200 rows, and 95% of those of 300, so each day's growing log would be refused.
Skipping such a file, as 0.3.0 did, loses most rows of every later one. Skipping only the rows that equal deleted samples
made each version of a growing log a new recording.
