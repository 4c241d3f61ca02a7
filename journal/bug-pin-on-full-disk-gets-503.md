# A pin or an unpin on a full disk gets 503, not 507

- State: fixed
- Rank: 3
- Promises: P82
- Scripts: `pin_on_full_disk_gets_503`
- Found by: an independent model that tested disk faults
- Tests: `tests/runtime/test_erasure.py::test_pin_on_a_full_disk_fails_with_the_error_of_its_commit`

## How it showed

Both answered 503 with "database or disk is full".

## Cause

Only the text of a failed commit's error reached the request.

## Fix

The request raises an error of the same type.
