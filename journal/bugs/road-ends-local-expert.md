# A new road beside an obstacle ends that obstacle's expert

- State: open; fixed where the two roads' rows have their own anchors
- Rank: 2
- Found by: the model-based test of [site changes](../site-changes.md)
- Tests: expected to fail: `tests/model/test_site_changes.py::test_road_beside_an_obstacle_does_not_end_its_expert`

## How it showed

A node followed an obstacle before a third of a road. After 80 labels from a road that passes 4 to 12 m from that third, its accuracy there fell from 1 to 0, which is that of its heads alone.

## Cause

An anchor's neighbourhood holds rows of both roads. Those of the new road count among the rows after its last switch, so the test of separation finds another road, and the anchor falls back to the heads.

## What a fix needs

The search is already repeated without the later rows of every separated anchor. Those include the obstacle's own rows where the roads share anchors. A test of each row against the earlier rows would keep them.
