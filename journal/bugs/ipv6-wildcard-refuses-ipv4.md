# An IPv6 wildcard `http_address` refuses IPv4 clients

- State: fixed
- Rank: 3
- Scripts: `ipv6_wildcard_api_refuses_ipv4`
- Found by: an earlier acceptance case
- Tests: `tests/runtime/test_transport_limits.py::test_ipv6_socket_accepts_ipv4_clients`

## How it showed

With `[::]:PORT`, IPv4 connections were refused, although `listen_address` accepts them.

## Cause

`bind_socket` set `IPV6_V6ONLY`.

## Fix

It clears that option.

## Cost

Such a node is now reachable over IPv4 too. That address already required a token.
