# Replayed link requests take a node's whole budget

- State: fixed
- Rank: 1
- Promises: P18, P127
- Scripts: `replayed_link_requests_exhaust_budget`
- Found by: an independent model that tested security
- Tests: `tests/mesh/test_reply_limits.py::test_replies_to_replayed_introductions_are_bounded_in_total`, `tests/mesh/test_reply_limits.py::test_bus_becomes_a_guest_while_link_requests_are_replayed`, `tests/mesh/test_reply_limits.py::test_peer_is_found_at_a_new_address_while_its_introduction_is_replayed`

## How it showed

A sender without a key repeated the link requests of 60 nodes from four ports. The sequencer spent its budget on probes, and its
neighbour forked. In the test, probes took 30,560 of 32,000 bytes. The introductions of 20 listed peers that were down filled the window too.

## Cause

Probes and extra hellos were limited for each link, and nothing limited their sum. They have control priority.

## Fix

`mesh/quotas.py` bounds all replies to datagrams that may be replays: 4% of the budget for active links, 4% for links on standby,
and 2% for addresses that left three probes unanswered. The sum is the 10% that `verify_budget` leaves for control traffic.
Hellos and responses in the first round of sending are exempt, because all links open then.

A total alone would let replays displace real requests. So an address gets one probe per interval, whichever ids it names, and a guest
that awaits a response is evicted last. This also ends the part of K17 in which four addresses used up a down link's probes.

## Cost

At the default budget a node probes six new guests per round, and answers six restarted peers at once. Further peers wait for
its periodic hello.
