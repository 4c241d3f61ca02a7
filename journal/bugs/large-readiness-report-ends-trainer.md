# With 40 or more sensor types, a published change ends nodes

- State: fixed
- Rank: 2
- Scripts: `large_readiness_report_ends_trainer`
- Found by: an independent model that tested large configurations
- Tests: `tests/node/test_report_size.py`

## How it showed

Nodes failed with `a payload of N bytes exceeds 1130`.

## Cause

The report grew with the logs and the gains, without a limit.

## Fix

It omits the least important gains, down to 8, and then other attestations in each round.

## Cost

A neighbour counts a link with an incomplete report as down for its connected radius, so a starting node there waits for its timeout.
