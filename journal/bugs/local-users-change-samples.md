# By default, any local user can export, relabel or delete samples

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the review of ordinary hosts](../ordinary-hosts.md)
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

## Two later holes

- A user namespace reports every unmapped user as the overflow user, 65534. A node that ran under that id took every user of the host for its own
  (`unmapped_user_counts_as_own_user`). That id now counts as unknown, unless the namespace maps all ids. Refusing to start would also have ended the predictions.
- Without a matching connection, as after the client's reset, `sock_diag` returns any listener on the client's port, with that listener's owner. The reply must now have the server's port as its remote one.
