# A gRPC channel carries only 64 KiB for each round trip

- State: fixed
- Rank: 2
- Scripts: `grpc_window_limits_throughput`
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_transport_limits.py::test_grpc_client_may_send_many_messages_within_one_round_trip`

## How it showed

At 40 ms and 60 frames of 43 kB a second, a third of 900 calls exceeded their deadline of 2 s. It came with f85cbcff and was never released.

## Cause

The options that keep a stream's window small until its token is checked also keep the connection's window small.

## Fix

The relay adds 16 MiB to the client's connection window, and stops reading while grpcio's is exhausted. So the excess waits in the socket.
All 900 calls now succeed, with a median of 49 ms.

## Cost

A message of over 64 KiB still waits for one more round trip.
