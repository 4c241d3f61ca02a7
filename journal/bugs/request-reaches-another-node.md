# A client changes whichever node answers at the address

- State: fixed
- Rank: 1
- Promises: P36, P90
- Scripts: `client_changes_another_node`
- Found by: an independent model that tested security
- Tests: `tests/runtime/test_admission.py::test_client_of_another_node_is_refused`

## How it showed

With node a's `node.toml`, the client erased node b's samples, and `models pin` pinned b.

## Cause

Only `ingest` and `samples` compared the status's id with the configuration's.

## Fix

A client with a configuration names the node and its fleet in each request, and another node answers 421. A header was
chosen over a status request, which would double a prediction's cost and leave a gap between check and use.

## Cost

One header of about 90 bytes.

## Attempts that failed

None.
