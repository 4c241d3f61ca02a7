# Readings in a new unit count as an earlier one if the newest lie near the origin

- State: open
- Rank: 1
- Scripts: `followed_unit_change_collapses`
- Found by: an independent model that tested labels
- Expected to fail: `tests/data/test_units.py::test_newest_rows_near_the_origin_do_not_restore_the_earlier_unit`

## How it showed

A road passes through the origin. After 600 labels in metres and 200 in decimetres, a node scored 100. After 200 more in decimetres it scored 1, with a held-out score of 99.

## Cause

If the last few rows lie near the origin, the deviating run of `data/units.py` ends before them. All other rows then counted as later than the run, so the 600 older ones showed that it was in an earlier unit.
