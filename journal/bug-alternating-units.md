# A sensor that alternates between two units trains on both

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the known bugs
- Tests: `tests/data/test_units.py::test_sensor_that_alternates_between_two_units_trains_on_the_newest`

## How it showed

After metres, another unit, metres and that unit again, only one run of the earlier unit could be left out.

## Cause

[The rule](unit-changes.md) looked for one contiguous run.

## Fix

It first tries all runs whose running median distance is like that of the furthest one. Rows whose unit changes from row to row all train, since requests have both units.
A run in a smaller unit between two in the present one also trains, since it looks like a dark or quiet period.
