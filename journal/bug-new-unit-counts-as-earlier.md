# Readings in a new unit count as an earlier one if the newest lie near the origin

- State: fixed
- Rank: 1
- Scripts: `followed_unit_change_collapses`
- Found by: an independent model that tested labels
- Tests: `tests/data/test_units.py::test_newest_rows_near_the_origin_do_not_restore_the_earlier_unit`

## How it showed

A road passes through the origin. After 600 labels in metres and 200 in decimetres, a node scored 100. After 200 more in decimetres it scored 1, with a held-out score of 99.

## Cause

If the last few rows lie near the origin, the deviating run of `data/units.py` ends before them. All other rows then counted as later than the run, so the 600 older ones showed that it was in an earlier unit.

## Fix

If more rows precede the run than follow it, they count only if they predict the labels of the following ones clearly better than the run does.
In-process, 4 of 20 sets of independent rows or drives lost the new unit before, and none now. The script scores 100 on both seeds that failed.

## Cost

A sensor that returns to its older unit must show that in its labels. Returns after 3, 10, 30 and 100 labels were followed as before, in 96 synthetic sets.
Once as many rows follow the run as precede it, the earlier rule applies, also if they are all of a user who is parked at the origin.
