# A log whose thinned copy was ingested first stores those rows again

- State: fixed
- Rank: 3
- Promises: P89, P91
- Scripts: none
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

After every second of 400 rows, the whole log stored 400, also if the first 200 had been deleted.

## Cause

A file was tested for being a selection of a recording, but not the reverse.

## Fix

Only for corrections: if chance does not explain the selection and it has deleted or relabelled samples, the log is refused.
Otherwise journal/bugs/subset-of-discrete-file-returns.md applies.

## Attempts that failed

Pairing the selection stored the right 200 rows, but left the log's samples in two recordings with gaps. After a deletion,
a trimmed copy of the log matched neither, and restored its rows.
