# A reset clock confirms one fast clock, and the running fleet follows it

- State: fixed
- Rank: 3
- Promises: P37, P45
- Scripts: `reset_clock_spreads_fast_clock`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_reset_clocks.py`

## How it showed

A leaf booted in 1970, and its hub a few rounds later with a clock that was a day fast. The hub had a lossless link to two running
nodes. All four went from round 30 to round 86,430.

## Cause

Three rounds after its own boot, a clock that is only a lower bound took the first later time that it heard. It then counted as
confirmed, before the fast clock's other neighbours had corrected that one.

## Fix

A lower bound gives way only to a clock that announces a refusal. A clock announces one only from three rounds after its boot,
and only if it has heard no earlier time that it can take. Each clock remembers the earliest such time and takes that one, so
the order in which datagrams arrive no longer decides.

We simulated a reset, a fast and a right clock in two lines, with six boot orders and four intervals. The fast clock won 22 of
the 48 cases, and now wins 4. In those the two wrong clocks are alone for five rounds, [which has no fix](fast-clocks-move-round.md).

## Cost

A reset clock whose only neighbour boots later is confirmed up to 4 rounds after that boot, instead of 1.5.

## Attempts that failed

None. Announcing a refusal only to the peer whose time was refused was not built: that peer would still take the fast time and confirm it.
