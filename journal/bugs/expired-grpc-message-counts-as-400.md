# A gRPC call that expires within its message counts as 400

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_grpc_cancellation.py`

## How it showed

The log had 400 for such a call, where docs/reference/serving.md says 408.

## Cause

grpcio ends the read alike for a truncated message and for a call that has expired or was cancelled.

## Fix

The handler answers 400 only if the call is still open and within its deadline.

## Cost

None.
