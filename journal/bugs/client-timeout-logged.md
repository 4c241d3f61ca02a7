# A client's timeout is logged as a stopped trainer

- State: fixed
- Rank: 3
- Scripts: `client_timeout_is_logged_as_stopped_trainer`
- Found by: an independent model that tested the known issues
- Tests: `tests/runtime/test_paused_trainer.py::test_disconnected_client_is_not_counted_as_a_stopped_trainer`

## How it showed

A request whose client had disconnected was logged and counted as a 503 for a stopped trainer.

## Cause

The proxy closed the trainer's connection, and took that end of the stream for the trainer's exit.

## Fix

It is logged as a disconnection, and counted as 408.

## Cost

None.
