# A node whose address changes keeps its default HTTP port

- State: fixed
- Rank: 3
- Promises: P118, P123
- Scripts: `moved_node_keeps_http_port`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_default_http_port_follows_the_address`

## How it showed

A new node with the old port could not start on that machine.

## Cause

`enroll` took the default that it had written for the operator's choice.

## Fix

It recognises the default of the previous address.

## Cost

None.

## Attempts that failed

None.
