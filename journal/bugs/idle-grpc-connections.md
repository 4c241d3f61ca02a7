# Idle gRPC connections use up the descriptors, and stop HTTP too

- State: fixed
- Rank: 2
- Scripts: `idle_grpc_connections_exhaust_descriptors`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_transport_limits.py::test_grpc_connections_give_way_at_the_descriptor_limit`, `tests/runtime/test_transport_limits.py::test_idle_connection_is_closed_and_a_waiting_request_is_not`

## How it showed

2,720 channels without a token filled a table of 8,192 descriptors. Every `/v1` request got 503, and the server kept answering from one old round.

## Cause

The gRPC port had no limit and no idle timeout, and the HTTP listener assumed that it owned all but 64 descriptors.

## Fix

`HttpListener` accepts both ports under one limit, in which a gRPC connection counts three descriptors. It leaves 256 for the requests to the trainer.

## Cost

Under a limit of 1,024 descriptors, HTTP has 768 connections in place of 960.
