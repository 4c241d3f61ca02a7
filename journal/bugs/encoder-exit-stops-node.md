# `sys.exit` in an encoder stopped the node for one request

- State: fixed
- Rank: 3
- Promises: P72
- Scripts: `encoder_system_exit_stops_node`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_user_code_failures.py::test_encoder_that_calls_exit_fails_only_its_request`

## How it showed

The process ended, and the request got no response.

## Cause

Predictions, training steps and probes caught only `Exception`.

## Fix

They catch `SystemExit` too.
