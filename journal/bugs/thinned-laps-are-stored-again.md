# The thinned first laps of a log of exact laps are stored again

- State: fixed
- Rank: 3
- Promises: P89, P91
- Scripts: `grown_route_log_after_thinned_copy`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

With the first 100 of 400 rows thinned, 50 were stored again. The original log with 50 further rows then stored all 450.
Release 0.3.0 stores 0 and 50.

## Cause

The remaining laps are paired with the recording's first ones, so no sample precedes them. A log that has its newest rows
first, and has lost 100 and gained 50, gives the same file.

## Fix

Only the second step is fixed, and stores 50 (journal/bugs/edited-laps-restore-deleted-rows.md). The script still fails.

## Attempts that failed

Pairing the last laps in place of the first fixed this case, but stored 40 rows of a thinned end again.
