# A kill of the server during a certificate's renewal ends the node

- State: fixed
- Rank: 3
- Scripts: `server_restart_during_renewal_ends_node`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_grpc.py::test_new_server_keeps_the_certificate_during_a_renewal`

## How it showed

With `grpc_address` and a deleted `tls.crt`, the new server exited with status 2, and the node with it.

## Cause

The gRPC service read the files again, unguarded.

## Fix

Both ports take their contexts from `ServerCertificate`.

## Cost

While the files are incomplete, a new server presents the certificate of the node's start, also after an earlier renewal.
