# Readings in a new unit count as an earlier one if the newest lie near the origin

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 1
- Scripts: `followed_unit_change_collapses`
- Found by: an independent model that tested labels
- Tests: `tests/model/test_site_changes.py`
- Expected to fail: `tests/data/test_units.py::test_long_stop_near_the_origin_does_not_restore_the_earlier_unit`

## How it showed

A road passes through the origin. After 600 labels in metres and 200 in decimetres, a node scored 100. After 200 more in decimetres it scored 1, with a held-out score of 99.

## Cause

If the last few rows lie near the origin, the deviating run of `data/units.py` ends before them. All other rows then counted as later than the run, so the 600 older ones showed that it was in an earlier unit.

## Fix

If more rows precede the run than follow it, they count only if they predict the labels of the following ones clearly better than the run does.
In-process, 4 of 20 sets of independent rows or drives lost the new unit before, and none now. The script scores 100 on both seeds that failed.

## Cost

A sensor that returns to its older unit must show that in its labels. Returns after 3, 10, 30 and 100 labels were followed as before, in 96 synthetic sets.

## What remains

Once as many rows follow the run as precede it, the earlier rule applies, also if they are all of a user who stays near the origin.
In-process, a road of 100 m had 300 rows in metres, 300 in decimetres, and then 400 within 2 m of the origin. In 8 of 10 sets, at most 2 of the second 300 trained, and nearly all of the first.
With 600, 300 and 700 rows, that happened in 2 of 4 sets. It has not been run on real processes, and no fix has been tried.
