# A flood of replays from ever new addresses keeps new guests out (K17)

- State: given up: While someone replays introductions from ever new addresses or ports, a node may admit no new guest and find no peer that has moved; links that are up keep working.
- Rank: 3
- Promises: P126, P127
- Scripts: none
- Found by: the journal
- Tests: `tests/mesh/test_open_link_bugs.py::test_bus_becomes_a_guest_while_link_requests_are_replayed_from_ever_new_ports`

## How it shows

With 50 replayed link requests per round, each from another port, a real bus got no probe in five rounds.

## Cause

A node's first datagram cannot be authenticated: the sender lacks the receiver's key, and its own X25519 key cannot sign. The replies must be bounded,
so copies compete with originals.

## Attempts

Addresses that leave probes unanswered lose their priority (journal/bug-replays-exhaust-budget.md). That stops replays from a fixed set of addresses, but not
from new ones.

Taking the priority from an id whose last three new addresses did not answer passed the test. But a peer that really moved was then not found while its
own introduction was replayed (`test_peer_is_found_at_a_new_address_while_its_introduction_is_replayed`), so that was undone.

Signed requests would need a second key in every identity file, and so a new enrolment of every node. They were not built.
