# An ingest across a slow link always times out

- State: fixed
- Rank: 2
- Promises: P90
- Scripts: `slow_link_ingest_never_succeeds`
- Found by: an independent model that tested security
- Tests: `tests/runtime/test_client_requests.py::test_request_that_a_slow_link_cannot_carry_is_split`

## How it showed

3.7 MB at 500 kbps stored nothing, at each repetition.

## Cause

Requests had up to 4 MiB, and a node waits 30 s for a body.

## Fix

After a timeout, the client sends that call's remaining rows in requests of 256 KiB. Starting small would have made
calls of up to 4 MiB lose their atomicity on fast links.

## Cost

One timeout for each such call.

## Attempts that failed

None.
