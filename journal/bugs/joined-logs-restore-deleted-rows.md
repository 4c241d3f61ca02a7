# A file that joins two growing logs can store rows of the second again

- State: fixed
- Rank: 2
- Promises: P89, P91
- Scripts: `joined_gps_logs_restore_deleted`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

One of five growths by 40 rows stored 50, 10 of them deleted. Release 0.3.0 skipped them.

## Cause

Read, but not confirmed: the second log's parts are scattered in the recording, and too short to be aligned. They then lie
at the file's edge, where rows without adjacent samples count as new.

## Attempts that failed

None was made. It was found too late to test a change of the matching.
