# 2 MB of gRPC messages without a token take 800 MiB

- State: fixed
- Rank: 2
- Scripts: `unauthorized_grpc_messages_exhaust_memory`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_transport_limits.py::test_request_gets_its_status`, `tests/runtime/test_transport_limits.py::test_both_transports_share_the_limit_on_large_bodies`

## How it showed

128 gzip calls of 16 kB raised the server's peak RSS by 809 MiB.

## Cause

grpcio received and decompressed each message before the token was checked, and the limit of 8 large bodies was only HTTP's.

## Fix

grpcio tells no message's size before it holds the message, so the relay reads the size from the stream's first five bytes. The handler checks the
token, takes the same `BodySlot` as HTTP, reads, and decompresses with HTTP's bounded function. The script now gives 12 MiB.

## Cost

A stream's window is 64 KiB until its handler reads it, so a larger message waits for one more round trip.
