# A site with separate areas adopts a new origin in only one of them

- State: fixed
- Rank: 2
- Promises: I43
- Scripts: `new_origin_of_clustered_site_is_not_adopted`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_second_road.py::test_new_origin_translates_all_areas_of_a_site_together`

## How it showed

A site had users on two lanes, 80 m apart. After 1,000 positions in local metres and 400 in UTM, it scored 69 in UTM, against 100.

## Cause

[The translation](new-classes-count-as-new-unit.md) found four clusters, and moved only the one with the labels of the oldest. The other lane stayed at the new origin, so no frame resolved it.

## Fix

Unless all of the finest clusters repeat the oldest one's labels, the two halves at the widest gap are tested, and the later one moves as a whole. The script gives 100.

## Cost

One more test of the labels for each fit of the frame, at sites with three or more clusters. Only the finest and the coarsest partition are tested, so a second change of origin at such a site is not covered.
