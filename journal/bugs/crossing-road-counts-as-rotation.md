# Correct labels of a crossing road count as a rotation

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 1
- Promises: C94
- Scripts: `crossing_road_rotates_first_road`
- Found by: an independent model that tested the latest repairs
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A node had 600 labels of a road of 100 m, with a position noise of 0.5 m. It then got 8 drives on a road that crosses the first at 13 degrees, and whose best beams are 4 higher.
The first road fell from 100 to 0, with a held-out score of 100, in 3 of 3 runs. With the second road 30 m away, both scored 100. Commit 0c5019ad fails too.

## Cause

This is a remaining case of [a second lane](second-lane-counts-as-rotation.md). `has_familiar_run` accepts a rotation if most of 16 consecutive rows lie among the earlier ones, as one drive's frames at the junction do.
`is_rotation_widespread` then counts the areas of all new rows, also of those that are far from the first road.

In calls of the filter alone, crossing drives rotated the labels in 8 of 8 sets, a joining ramp in 10 of 12, and a lane at 6 times the position noise in 5 of 8. Before `has_familiar_run`, it was 0, 2 and 0.
A running node then still failed in 2 of 3 runs, for a cause that is not known.
