# A party without a key moves a working link to its own address

- State: fixed
- Rank: 2
- Promises: P129
- Scripts: `replay_moves_link`
- Found by: an independent model that tested security
- Tests: `tests/mesh/test_replays.py::test_party_that_forwards_probes_and_responses_does_not_move_a_working_link`, `tests/mesh/test_replays.py::test_recorded_datagrams_of_a_candidate_take_no_slot_of_a_restarted_bus`

## How it showed

A third party sent a copy of a datagram ahead of the original, and forwarded the resulting probe to the peer. The link moved to that party,
which discarded its traffic.

## Cause

A response proves that the probed address reaches the peer, not that the peer has left the old one. Checking the response's source
would not help, because the party can forward that too.

## Fix

A link that is up moves only when nothing fresh, not even a duplicate, has come from the peer's usual source since the probe and for
1.05 rounds. It returns to its configured address as soon as that answers. A party that forwards both directions of a link that is
down, or silent for that long, is a relay; when it stops, the link goes down and returns.

The same mistake let a recorded datagram of a candidate take a restarted bus's slot. The answer to a link request now names the request's boot id.

## Cost

A running peer that moves is followed with its first datagram after those 1.05 rounds, in place of after one round trip.
The answer to a link request has 11 bytes more.

## What failed

Moving at once to a validated address that is also the usual source. Behind a one-way relay, a forwarded probe then moved the link to
the relay's outgoing socket. Applying the wait to guests on standby kept a bus that had moved from ever linking, on 10 of 150 seeds of
`tests/mesh/test_churn.py`.
