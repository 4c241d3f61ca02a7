# Labels from a fifth road stop the first four from training

- State: fixed
- Rank: 1
- Scripts: `fifth_road_discards_earlier_roads`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_second_road.py::test_all_roads_in_one_unit_keep_training`, `::test_each_distant_road_is_answered`

## How it showed

Four equal roads, 200 m apart, scored 100. After labels from a fifth they scored 0.

## Cause

`data/units.py` compared the scales of two parts by a fixed quantile of their distances. With four roads in one part, that was several times the other's, so the first road counted as a smaller unit.
`data/origins.py` also split no more than about nine evenly spaced roads.

## Fix

The distances are compared where the labels of both parts differ equally, which does not depend on the number of roads. A gap of 1/32 of the extent can separate clusters.
In-process, 5, 6 and 12 roads score 99 to 100 each. Twenty unequal roads with 60 to 180 labels score 64 to 100.

## Cost

None was measured. Over about 30 evenly spaced roads keep training, but share one frame.
