# Calls that expire are counted as successes

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested public reports of other projects
- Tests: `tests/runtime/test_transport_limits.py::test_abandoned_request_is_not_counted_as_a_success`, `tests/runtime/test_transport_limits.py::test_grpc_client_sends_large_messages_and_expires_calls`

## How it showed

50 of 50 gRPC calls failed with `DEADLINE_EXCEEDED`, and all were counted as 200.

## Cause

grpcio cancels the handler, whose `finally` recorded the initial status. HTTP also counted a prediction whose client had left.

## Fix

`RequestGuard.record_outcome` counts an answer without a client as 408, on both transports.

## Cost

None.
