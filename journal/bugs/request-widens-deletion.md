# A null, a repeated parameter or a truncated body widens a deletion

- State: fixed
- Rank: 1
- Promises: P36, P75, P83
- Scripts: `null_in_body_widens_deletion`, `truncated_gzip_widens_deletion`, `surrogate_id_gets_500`
- Found by: an independent model that tested the other testers' leads
- Tests: `tests/runtime/test_selections.py::test_unclear_deletion_removes_nothing`

## How it showed

A request for one id erased all 500 samples. An id that is not valid Unicode got 500.

## Cause

The body's values replaced the query's, also when null. aiohttp ends a truncated gzip stream without an error. The
client had the same mistake: JSON writes a NaN time as null.

## Fix

A null means absent, and a parameter with two values is refused. The node decompresses bodies itself, and requires the
end of the stream. The client validates a selection with the node's parser.

## Cost

None.

## Attempts that failed

None.
