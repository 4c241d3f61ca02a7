# A small node's score dips while a fleet of 0.1.0 is upgraded

- State: traced; the part after the node's own upgrade is within the limit of 2 points
- Rank: 3
- Scripts: none
- Found by: an independent model that checked release 0.5.0
- Tests: none; `benchmarks.fleet_upgrade.stored_state` measures it

## How it showed

With wheels of 0.1.0 and 0.5.0, the benchmark's node with 80 labels lost 2.6 to 3.8 points in three runs of four. One run with today's code and seed 201, on shared cores, lost 2.2.

| rounds | the node runs | score |
| --- | --- | --- |
| 22 | 0.1.0 | 94.5 |
| 58 to 62, the benchmark's reference | 0.1.0 | 92.3 |
| 101, its neighbours upgraded | 0.1.0 | 91.1 |
| 110 to 113 | this release, `local` and then `shared` | 90.0 to 90.2 |
| 115 to 144 | this release, `shared` | 93.1 to 93.3 |

## Cause

Under 0.1.0 the node's score falls steadily from round 22 on, and it keeps falling until its own upgrade, which comes last. That is 1.2 of the points, and no later release can change it.
The other 1.1 points last for the first four or five rounds in which it answers under this release. Their cause was not isolated.

The stored fleet of 0.1.0 in `tests/compatibility` does not show the dip. Each of its nodes, started alone, gains 2.7 to 3.9 points with its first answer, and then loses at most 0.6.

## Fix

None. Upgrading the nodes with few labels first should shorten the first part; that was not measured.

## Cost

None, since no code changed.
