# A pin, an unpin or a revocation on a full disk gets 503, not 507

- State: fixed
- Rank: 3
- Promises: P82
- Scripts: `pin_on_full_disk_gets_503`, `revocation_on_full_disk_gets_503`
- Found by: an independent model that tested disk faults
- Tests: `tests/runtime/test_erasure.py::test_pin_on_a_full_disk_fails_with_the_error_of_its_commit`, `tests/runtime/test_full_disk_errors.py`

## How it showed

Each answered 503, with a message that named the full disk.

## Cause

Only the text of a failed commit's error reached the request, and files outside the database had one type of error.

## Fix

The request raises an error of the same type, which for every file follows from the error number.
