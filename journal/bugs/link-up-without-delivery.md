# A link counts as up although one direction is lost, or all its datagrams are stale

- State: fixed
- Rank: 2
- Promises: P32, P126
- Scripts: `one_way_link_reports_in_sync`, `stale_link_is_never_replaced`
- Found by: an independent model that tested the mesh, and a follow-up test
- Tests: `tests/mesh/test_liveness.py::test_link_is_down_at_both_ends_while_one_direction_fails`, `tests/mesh/test_liveness.py::test_bus_replaces_a_link_that_delivers_nothing`

## How it showed

A node that could only receive served its own fork with `encoders_in_sync: true`. A bus whose link had a delay of 7 rounds did the same,
and never tried its healthy candidate.

## Cause

Any current datagram kept the link up, also one that was then refused as stale. Nothing told a node that its own datagrams were lost.

## Fix

Each datagram has a flag that says whether its sender has received a fresh datagram in the last 2.2 rounds. A link is up only while fresh
datagrams arrive with that flag. Probes do not count, since they go to other addresses. A node sends a hello when either condition
changes, so a healed link is up at both ends a round trip after the first hello. A stale datagram takes no slot.

## Cost

One flag bit of protocol 4. On the virtual network with 30% loss, a link was up 99% of 560 rounds, before and after the fix.
A sender notices the loss of its own direction after 2.2 to 3.2 rounds.
