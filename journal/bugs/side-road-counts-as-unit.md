# A short road near a long one stops the earlier of the two from training

- State: fixed
- Rank: 1
- Scripts: `side_road_discards_main_road`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_second_road.py::test_all_roads_in_one_unit_keep_training`

## How it showed

After 400 labels from a road of 100 m, 40 m beside one of 2 km and with the same beams, the long road fell from 100 to 1.

## Cause

The short road lacked the empty margin that a magnification needs. `data/units.py` then took it for a new unit.

## Fix

Readings of up to 3 values keep training if the narrower part lies outside the wider one, by three times that one's spacing, and within twice its own length of it.
No label contradicts another there, and one frame resolves both. In-process, a side road, a junction and a continuation score 99 to 100 on both roads.

## Cost

A change of unit that gives such rows is not adopted: both units train in one frame. While the long road has so few rows that the short one lies within their spacing, the two still count as overlapping.
