# A fork's loser discards a better model that its held-out rows cannot tell from the winner's

- State: fixed
- Rank: 2
- Promises: P31, P63, P65
- Scripts: none
- Found by: an independent model that recorded fleets under faults, and reproduced in the simulator
- Tests: `tests/node/test_fork_loser.py::test_loser_keeps_its_accuracy`

## Resolution

The lost branch stays in [the mixture](../mixture.md), and loses weight only as far as held-out rows show that the winner is better.

## How it showed

A node with 700 labels fell from 60 to 44, while it served `shared` and was in sync. In simulation it lost to a site with 3,000 labels that
depend on other features. It fell by 9 to 17 points in 5 of 6 forks that began by round 4, and by at most 7 in 8 later ones.
If both sites use the same features, it fell by at most 2 in 14 runs.

## Cause

A lost model with under a quarter of the winner's evidence is [kept only while it scores better](lost-fork-skips-blend.md).
The node compares the two on its 45 held-out rows, with a margin of 16 to 19 points. In the worst run those rows gave the winner 2 points more,
where it had 17 less.

## Fix

None.

## Cost

None.

## Attempts that failed

| the lost model is kept | the five drops, in points |
| --- | --- |
| as now | 9, 12, 13, 11, 17 |
| also while its squared error is lower by half the margin | 9, 10, 12, 11, 13 |
| also while its squared error is lower at all | 9, 6, 9, 6, 13 |
| for the blend's whole 10 rounds | 9, 6, 4, 4, 13 |

Each mostly moves the drop to the blend's end, which the same rows decide. The last would also keep a node that has just joined out of sync
for 10 rounds, in a blend with its untrained encoder. None was kept.
