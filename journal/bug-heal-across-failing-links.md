# A heal across several failing links in series can miss its bound

- State: open: across three links in series that are each down a fifth of the time, a fork can outlast the bound by a few rounds.
- Rank: 2
- Promises: P18
- Scripts: none
- Found by: runs of `valley` for [the movement limit](bug-copies-disagree-at-bound.md)
- Tests: none, since the run takes ten minutes and its course changes with the length of any datagram

## How it showed

`valley` with seed 201 agrees 43 rounds after its power cut, with a bound of 40. Its last lidar holders kept their own branch until round 98, at a disagreement of 0.59.
Without the movement limit, that seed took exactly the bound's 40 rounds. Seeds 202 to 205 took 42, 52, 49 and 26 rounds, with bounds of 42, 70, 51 and 59.

## Cause

Not isolated. The far side had no entry of the winning branch, so the movement limit does not apply. But its larger periodic snapshots may have cost those 3 rounds.
The bound counts three crossings of the mesh, and a catch-up probably needs more when links fail between them.
