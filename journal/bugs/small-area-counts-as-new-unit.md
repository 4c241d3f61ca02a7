# Labels from the edge of an obstacle stop the whole site from training

- State: fixed
- Rank: 1
- Promises: C2, C41, C90
- Scripts: `labels_at_blockage_edge_discard_site`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_units.py::test_small_area_at_the_edge_of_an_obstacle_is_no_smaller_unit`

## How it showed

After 1,000 blockage labels from a site of 100 x 20 m, 400 correct ones from 4 x 4 m took F1 from 100 to about 10.

## Cause

Two classes always cover each other, and denser rows at a boundary explain their labels better than the site's do. That passed for [a smaller unit](../unit-changes.md).

## Fix

The rule abstains if the narrower part lies inside the wider one, whose nearest 16 rows already have its labels. With fewer than about 8 classes, each part
must also have the same layout of labels in its own frame, since the site's rows may have missed a small obstacle. The script and both of its variants keep 99.

## Cost

A new unit is not adopted if its readings happen to fall on a boundary of the earlier labels. With a few classes, it is adopted only once its rows are spread
like the earlier ones, and not if the axes change too. Neither limit applies to [a factor of over 500](degrees-count-as-small-area.md).
