# A filtered log that grows brings its deleted rows back

- State: fixed
- Rank: 3
- Promises: P89, P91
- Scripts: `filtered_log_grows_and_restores_deleted`
- Found by: an independent model that tested the fixes of the file readers
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

A deleted log of 30 distinct positions lost 5% of its rows, and then grew by 40. On one of four seeds, all 522 were
stored. 0.3.0 does not do that.

## Cause

By the code, a selection is recognised only if it is the whole file, and the unchanged runs are too short to be aligned.

## Fix

None yet.

## Cost

None.

## Attempts that failed

None was made. Most changes to this matching caused another failure, and no time remained to test one.
