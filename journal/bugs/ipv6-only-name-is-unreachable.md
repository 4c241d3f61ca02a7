# A peer whose name has only an IPv6 address is unreachable by default

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested deployment, by reading
- Tests: `tests/runtime/test_host_names.py::test_enrolled_nodes_reach_each_other_by_names_of_either_family`

## How it showed

With a mocked resolver that gave two enrolled names only `::1`, every datagram was dropped as `unresolved_address`.

## Cause

`enroll` gave a node an IPv4 socket unless one of its links had an IPv6 literal.

## Fix

A host name counts as a possible IPv6 address, so both ends get `[::]:PORT`, which serves both families. On a kernel without IPv6, that address binds `0.0.0.0`.

## Cost

`enroll` changes an existing node's `listen_address` [only for a new host](host-name-fleet-cannot-publish.md). Nodes with `[::]` charge 20 bytes more for each datagram, also over IPv4. A node of 0.5.0 cannot bind the new address on a kernel without IPv6.
