# One large response delays all small ones

- State: fixed
- Rank: 3
- Promises: P79
- Scripts: `large_requests_delay_small_ones`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_batching.py::test_large_response_is_encoded_outside_the_event_loop`

## How it showed

Ranked classes for 4,096 rows raised other requests' median latency to 232 ms.

## Cause

The forward pass ran on a thread, but the event loop formatted the response.

## Fix

That thread formats it too.

## Cost

None.

## Attempts that failed

None.
