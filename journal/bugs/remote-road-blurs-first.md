# A distant second road with only part of the beams costs the first road 50 points

- State: fixed
- Rank: 2
- Scripts: `distant_road_blurs_first_road`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_second_road.py::test_each_distant_road_is_answered`

## How it showed

After 500 labels from a road 20 km away, with half of the beams, the first road fell from 100 to about 50.

## Cause

`data/origins.py` translated a cluster only if its labels covered the first cluster's. Otherwise one frame spanned both roads, and resolved neither.

## Fix

A cluster over 200 deviations away is translated whenever its own readings explain its labels. In-process, both roads score 100, also with disjoint beams.

## Cost

A node that has such a cluster gets a new frame once after the upgrade.
