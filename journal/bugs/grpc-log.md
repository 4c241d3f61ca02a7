# grpcio's log blocks predictions, and quotes the token

- State: fixed
- Rank: 3
- Scripts: `grpc_handshake_log_blocks_predictions`, `malformed_grpc_metadata_logs_token`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_transport_limits.py::test_malformed_grpc_metadata_is_not_logged`, `tests/runtime/test_grpc.py::test_failed_handshakes_write_nothing_to_stderr`

## How it showed

With a stalled log reader, 600 plaintext connections to a TLS port made calls time out. A token with a trailing Latin-1 space was logged twice.

## Cause

grpcio's core writes straight to stderr, and its Python logger prints the metadata that it cannot decode.

## Fix

The listener ends TLS, so grpcio sees no handshake. The core's log is off unless `GRPC_VERBOSITY` is set, and the logger's tracebacks are dropped.

## Cost

grpcio's own diagnostics need `GRPC_VERBOSITY`.
