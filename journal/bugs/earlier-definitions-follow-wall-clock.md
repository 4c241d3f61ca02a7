# A step of the wall clock misorders the earlier definitions

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested long runs, from the code
- Tests: `tests/control/test_earlier_filenames.py`

## How it showed

In process, the files that `enroll` and a node wrote sorted before one from a clock that had been ahead. A node with an empty disk takes that order for the history of its encoders.

## Cause

A file's name was the wall clock's time.

## Fix

It is at least a microsecond after the latest existing name.

## Cost

None: the names keep their format. Files that are already misordered stay so.
