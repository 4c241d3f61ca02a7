# A flood of replays from ever new addresses keeps new guests out (K17)

- State: fixed
- Rank: 3
- Promises: P126, P127
- Scripts: none
- Found by: the journal
- Tests: `tests/mesh/test_reply_limits.py::test_bus_becomes_a_guest_while_link_requests_are_replayed_from_ever_new_ports`

## How it shows

With 50 replayed link requests per round, each from another port, a real bus got no probe in five rounds.

## Cause

A node's first datagram cannot be authenticated: the sender lacks the receiver's key, and its own X25519 key cannot sign. The replies must be bounded,
so copies compete with originals.

## Attempts

Addresses that leave probes unanswered lose their priority (journal/bugs/replays-exhaust-budget.md). That stops replays from a fixed set of addresses, but not
from new ones.

Taking the priority from an id whose last three new addresses did not answer passed the test. But a peer that really moved was then not found while its
own introduction was replayed (`test_peer_is_found_at_a_new_address_while_its_introduction_is_replayed`), so that was undone.

## Fix

We had assumed that signed requests need a second key, and so a new enrolment. XEdDSA signs with the X25519 key itself. A bare introduction now has the
sender's time and a signature for one receiver, for 61 more bytes. At 70, the search of 256 candidates exceeded a quarter of the budget, so the time
took the place of the unused counter, and the fleet digest lost 4 bytes. One that is no later than the sender's latest shares the small quota of unresponsive
addresses. It is not refused, since a sender's clock may have stepped back.

Someone on the path whose copy always arrives before the original still takes its priority, but could as well drop it.
