# A heal across several failing links in series can miss its bound

- State: open: across links in series that are each down a fifth of the time, a fork can outlast the bound by tens of rounds.
- Rank: 2
- Promises: P18
- Scripts: none
- Found by: runs of `valley` for [the movement limit](bug-copies-disagree-at-bound.md)
- Tests: `tests/sync/log/test_heal_across_failing_links.py::test_both_ends_serve_a_common_entry_within_the_bound_of_a_heal`, an expected failure

## How it showed

`valley` with seed 201 agrees 43 rounds after its power cut, with a bound of 40. Its last lidar holders kept their own branch until round 98, at a disagreement of 0.59.
Without the movement limit, that seed took exactly the bound's 40 rounds. Seeds 202 to 205 took 42, 52, 49 and 26 rounds, with bounds of 42, 70, 51 and 59.

An independent model then simulated a line of three holders, some relays and two holders, with random updates and a power cut of the relays. A heal was late if the holders
had served no common entry by the checker's bound. Seven late seeds were run again with training, and each had a disagreement of over 0.7 at its bound.

| relays | each link is down | mean outage | late seeds | the worst heal, and its bound |
| --- | --- | --- | --- | --- |
| 2 | 25% | 2 rounds | 5 of 60 | 34 and 17 rounds |
| 3 | 20% | 4 rounds | 9 of 60 | 63 and 18 rounds |
| 5 | 25% | 2 rounds | 10 of 36 | 65 and 14 rounds |

## Cause

Not isolated. The far side had no entry of the winning branch, so the movement limit does not apply. But its larger periodic snapshots may have cost those 3 rounds.
The bound counts three crossings of the mesh, and a catch-up probably needs more when links fail between them.
It adds no wait for an outage after those crossings. In five of the seven runs, the far side heard the winning head before the bound, but had not applied that branch by then.
