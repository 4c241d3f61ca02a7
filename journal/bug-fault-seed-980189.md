# Fault seed 980189 has a node that does not answer

- State: no longer shows; its cause is not diagnosed
- Rank: 2
- Scripts: none
- Found by: [the fault search of release 0.5.0](release-0.5.0.md)
- Tests: none

## How it showed

The schedule has six nodes, a partition, three restores, a faulty node, and a published canary that is aborted. The last restore returns all six disks in round 22.
At 48160976 the `availability` checker fails in rounds 25 to 28: `n4-0` "answered a request with an error or a NaN, or not at all".

## Runs

Each is one run of `python benchmarks/fault_seeds.py --first-seed 980189 --seed-count 1 --workers 1`.

| commit | with `--publications` | without |
| --- | --- | --- |
| 48160976 | 4 failures | passes |
| c0a0f3f9 | passes | passes |

The change that ended the failure was not identified. The two runs with publications differ elsewhere too, with 19 and 23 elections, so the later one may only take another course.
