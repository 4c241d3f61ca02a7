# A new origin is not adopted if the coordinates follow other features

- State: fixed
- Rank: 2
- Promises: I43
- Scripts: `new_origin_of_later_features_is_not_adopted`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_second_road.py::test_coordinates_that_follow_other_features_are_translated`, `tests/data/test_second_road.py::test_altitude_that_differs_between_drives_is_not_translated`

## How it showed

After 1,000 readings of speed, heading, east and north in local metres, and 400 in UTM, the node scored 9. It had scored 100 while a new origin stopped the earlier rows from training.

## Cause

[The translation](new-classes-count-as-new-unit.md) that replaced that rule looked only at the first two features.

## Fix

If those give no translation, the first two later features of a vector that each have a gap of over half their range decide. The script gives 100.

A single such feature may be an altitude that drifts between drives, which must not be translated. So it decides only if the labels of the oldest cluster need it:
its nearest readings, alone or with an adjacent feature, explain them twice as well as those of any other feature or adjacent pair (`needs_feature` in `data/units.py`).

## Cost

One more sort of the sampled rows for each fit of the frame. With a gap in a single later feature, there are also two searches for nearest rows for each feature, so that case is limited to 32 features.
