# A parked vehicle makes an earlier unit train again

- State: fixed
- Rank: 2
- Promises: C41, C90
- Scripts: `steady_labels_undo_unit_change`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_units.py`: `test_new_unit_stays_while_no_blockage_occurs`, `test_new_unit_stays_while_a_vehicle_parks_unless_that_has_the_earlier_unit`

## How it showed

After a change from millimetres to metres, 1,500 to 4,500 parked frames took the score from 100 to between 11 and 29.

## Cause

[The rule](../unit-changes.md) has no state, and repeated its test on all later rows, which the steady ones dominated.

## Fix

It also tests the first 64 to 512 rows after the change, and searches the rows before a steady run again. It does so only while the newest readings are nearer to those
than to the earlier unit's. The script keeps 100, and 99 with blockage labels.

## Cost

While the buffer has a distant run of rows, the label tests run up to four more times for each such run, on fewer rows.
