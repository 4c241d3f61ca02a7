# Stalled gRPC calls without a token block all gRPC predictions

- State: fixed
- Rank: 2
- Scripts: `stalled_grpc_calls_block_predictions`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_transport_limits.py::test_stalled_requests_displace_no_other`, `tests/runtime/test_transport_limits.py::test_stalled_body_times_out`, `tests/runtime/test_transport_limits.py::test_grpc_call_with_an_unread_response_is_reset`

## How it showed

256 calls sent headers and no message. 45 s later every authorised call still got `RESOURCE_EXHAUSTED`.

## Cause

`maximum_concurrent_rpcs` counted a call from its headers, and a unary handler starts only after the whole message.

## Fix

The handlers are `stream_unary`: they check the token, and then read one message within 30 s. A health call reads nothing. The relay in front of
grpcio tracks each HTTP/2 stream, and resets one whose response is unread for 75 s, or the oldest beyond 4,096.

## Cost

The relay parses each frame in Python, and each call has one more grpcio operation. The latency was not measured.
