# One gRPC request of 2 MB stops all answers for 10 s

- State: fixed
- Rank: 3
- Scripts: `grpc_request_size_checked_after_expansion`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_transport_limits.py::test_grpc_request_is_measured_before_it_is_parsed`

## How it showed

A request with a million empty inputs took 800 MiB and blocked the event loop.

## Cause

It became Python objects and JSON before any limit was checked.

## Fix

`parse_request` first walks the wire format, and refuses over 8,192 fields or 1 MiB apart from tensor data. Typed contents are counted before their
conversion. The script now gives 6 MiB and no delay.

## Cost

protobuf still expands 16 MiB of packed integers to 8 bytes each before they are counted.
