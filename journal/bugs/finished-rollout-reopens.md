# A substitute keeps its own rollout open after the fleet's has ended

- State: fixed
- Rank: 2
- Promises: P25, P63
- Scripts: `finished_rollout_reopens`
- Found by: an independent model that tested [the substitute](wiped-node-in-rollout.md), which caused it
- Tests: `tests/node/test_replaced_logs.py::test_substitute_ends_once_no_other_holder_retains_an_encoder`

## How it showed

A wiped node started cut off, and chose its substitute. It still served that 40 rounds after the heal: 42 in place of 60.

## Cause

It attested its substitute as a retained encoder, and its neighbour passed the attestation back.

## Fix

A substitute is not attested.
