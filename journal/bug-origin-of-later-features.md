# A new origin is not adopted if the coordinates follow other features

- State: fixed if two coordinates move; open for a single one
- Rank: 2
- Promises: I43
- Scripts: `new_origin_of_later_features_is_not_adopted`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_second_road.py::test_coordinates_that_follow_other_features_are_translated`, whose second case is expected to fail

## How it showed

After 1,000 readings of speed, heading, east and north in local metres, and 400 in UTM, the node scored 9. It had scored 100 while a new origin stopped the earlier rows from training.

## Cause

[The translation](bug-new-classes-count-as-new-unit.md) that replaced that rule looked only at the first two features.

## Fix

If those give no translation, the first two later features of a vector that each have a gap of over half their range decide. The script gives 100.

## Cost

One more sort of the sampled rows for each fit of the frame.

## What remains

An offset of a single later feature still scores 9 (`--variant east`), since an altitude that drifts between drives gives similar rows and must not be translated. No fix was attempted.
Undoing the translation would bring back a worse bug, in which a second road stops the first from training.
