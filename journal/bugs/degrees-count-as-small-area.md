# A blockage node never adopts a change from metres to degrees

- State: fixed
- Rank: 2
- Promises: I43
- Scripts: `metres_to_degrees_is_not_adopted`
- Found by: an independent model that tested label corrections
- Tests: `tests/data/test_units.py::test_change_between_metres_and_degrees_is_adopted_with_two_classes`

## How it showed

After 1,000 positions as east and north in metres, and 400 as latitude and longitude, the accuracy in degrees was 49.

## Cause

With few classes, a narrower part counts as [a small area of the site](small-area-counts-as-new-unit.md) unless its labels have the same layout. Swapped axes change the layout.

## Fix

A part that is over 500 times narrower is no such area. At a site of 100 m, it would be 20 cm wide, and its readings would still have to explain its labels. The script gives 100.

## Cost

Exact readings from so small an area at an obstacle's edge count as a new unit. Swapped or mirrored axes with a factor of 8 to 500 are still not adopted with few classes.
