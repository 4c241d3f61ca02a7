# A new road beside an obstacle ends that obstacle's expert

- State: fixed; no release had it
- Rank: 2
- Found by: the model-based test of [site changes](../site-changes.md)
- Tests: `tests/model/test_site_changes.py::test_road_beside_an_obstacle_does_not_end_its_expert`

## How it showed

A node followed an obstacle before a third of a road. After 80 labels from a road that passes 4 to 12 m from that third, its accuracy there fell from 1 to 0, which is that of its heads alone.

## Cause

An anchor's neighbourhood holds rows of both roads. Those of the new road count among the rows after its last switch, so the test of separation finds another road, and the anchor falls back to the heads.

The search was then repeated without the later rows of every separated anchor, which included the obstacle's own rows.

## Fix

The separated rows are tested for the moment at which the road starts: the rank of their distance from the earlier road must rise by 5 standard errors. The rows before it stay in the second search, which tests them for a road again.

| | before | after |
| --- | --- | --- |
| The history above keeps its expert | 1 of 6 seeds | 12 of 12 |

The real roads are unaffected. Offline, on the positions of five DeepSense sites with seeds 201 to 206, 214 of 640 estimates after a lane, a crossing road, a rotation or an obstacle had separated rows. None found a start among them, so all are as before.

An obstacle that appears after the road, or together with it, has no such start. Its rows can still count as the road's; that was not measured.

## Attempts that failed

Also requiring that the rows before the start have the mean rank of the earlier road's own fixed only 3 of 5 seeds. The obstacle's area has fewer remaining rows than the rest of the road, which probably raises their distances.
