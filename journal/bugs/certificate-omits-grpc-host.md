# `enroll --tls` leaves the gRPC host out of the certificate

- State: fixed
- Rank: 3
- Scripts: `certificate_omits_grpc_address`
- Found by: an independent model that tested guards
- Tests: `tests/cli/test_grpc_certificate.py`

## How it showed

With `grpc_address` on an interface of its own, the client's verification failed.

## Cause

`_issue_certificates` listed only the mesh and HTTP addresses.

## Fix

It lists `grpc_address` too. An earlier certificate needs a renewal.

## Cost

None.
