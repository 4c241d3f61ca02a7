# By default, any local user can export, relabel or delete samples

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the review of ordinary hosts](ordinary-hosts.md)
- Tests: `tests/runtime/test_local_users.py`

## How it showed

A loopback `http_address` needs no token, and every user of the machine can connect to it.

## Cause

Without a token, the node checked only `Host` and `Origin`.

## Fix

Without a token, a request that reads samples or changes the node must come from root or the node's user. `sock_diag` gives the owner of the client's
socket in about 0.04 ms. A token by default would have broken every client, also those that only predict.

## Cost

A client that sends samples or feedback as another user needs a token. So does every such client on a kernel without `sock_diag`.

The other defaults stay: a remote API has TLS only after `enroll --tls`, since each client must be given the authority's certificate; certificates do
not expire; and `ca.crt` accepts a revoked node's.
