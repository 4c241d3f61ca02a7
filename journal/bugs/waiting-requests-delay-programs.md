# Requests that wait for the trainer delay all other predictions

- State: fixed
- Rank: 2
- Scripts: `waiting_requests_delay_programs`
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_row_format.py::test_request_that_waits_for_the_trainer_is_decoded_once_and_repeated_only_after_a_change`

## How it showed

With 10 JSON lidar scans a second and a paused trainer, position requests took a median of 89 ms, and up to 1.8 s.

## Cause

Each waiting request was decoded and submitted again every 50 ms, on the server's only loop.

## Fix

A request keeps its decoded form, and is repeated only after the model or the link has changed. The script now gives a median of 2 ms, and at most 18 ms.

## Cost

The decoded readings count against the 64 MiB of waiting requests. A request whose client has left still waits for its 30 s.
