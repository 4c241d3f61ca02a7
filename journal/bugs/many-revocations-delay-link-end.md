# After 1,000 revocations, a revoked node's link lasts 60 rounds

- State: fixed
- Rank: 3
- Scripts: `many_revocations_delay_link_end`
- Found by: an independent model that tested under stress
- Tests: `tests/mesh/test_revocation.py::test_keys_of_the_receivers_links_precede_a_large_set`

## How it showed

The promise is two rounds after the node reaches an informed neighbour.

## Cause

Keys were sent in ascending order, about 17 a round.

## Fix

During a long exchange, the receiver sends the prefixes of its links' keys once a round, and their records precede all other answers. The script's
link now ends with 23 of 1,000 keys received.

## Cost

A node of an earlier release counts and logs that message as malformed. It is sent only after a message with five or more revocations.
