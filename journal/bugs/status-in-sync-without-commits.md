# The status reports encoders in sync while commits fail

- State: fixed
- Rank: 3
- Promises: P32
- Scripts: none
- Found by: a reading of the code
- Tests: `tests/node/test_start_without_commits.py::test_status_is_not_in_sync_while_commits_fail`

## How it showed

On a full disk, predictions had `encoders_in_sync: false`, but the status kept `is_in_sync: true`.

## Cause

The status showed the engine's state in memory, which still follows the log.

## Fix

It is false from a failed commit until one succeeds.

## Cost

None.
