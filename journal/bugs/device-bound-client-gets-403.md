# A local client whose socket is bound to `lo` gets 403

- State: fixed
- Rank: 3
- Scripts: `device_bound_client_gets_403`
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_local_users.py::test_client_user_is_found_for_a_socket_that_is_bound_to_the_loopback_interface`

## How it showed

Without a token, root's client got 403 if its socket had `SO_BINDTODEVICE`. It came with 39097db6 and was never released.

## Cause

The sock_diag request named no interface, so it matched no bound socket.

## Fix

It names the loopback interface, which matches unbound sockets too.

## Cost

None.
