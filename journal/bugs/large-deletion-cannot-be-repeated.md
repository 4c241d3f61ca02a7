# A deletion of many ids fails for good if a later id is already deleted

- State: fixed
- Rank: 3
- Scripts: `large_deletion_cannot_be_repeated`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_selections.py::test_split_deletion_accepts_deleted_ids_and_a_retry`

## How it showed

With 30,000 UUIDs, the client got 404, also for the retry of a successful deletion.

## Cause

It validated the later requests by a listing, which refuses a deleted id.

## Fix

It validates them by a deletion that selects no time, which has the same rules.

## Cost

One empty transaction for each further request.
