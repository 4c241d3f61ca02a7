# New recordings are refused as copies in another precision

- State: fixed
- Rank: 3
- Scripts: `parked_traces_count_as_rounded_copy`, `integer_sensor_is_ignored_in_copy_check`
- Found by: an independent model that tested the fixes of storage, and one that tested those of upgrades
- Tests: `tests/storage/test_rounded_copies.py::test_overlapping_traces_of_a_parked_vehicle_are_new`, `tests/storage/test_rounded_copies.py::test_recurring_positions_with_other_integer_readings_are_new`

## How it showed

Four of four days of position traces were refused, and so was a route whose 8-bit frames all differed. No release had this bug.

## Cause

Overlapping traces repeat their values, and each repeat counted as evidence. A differing integer reading counted as a rounded one.

## Fix

A run counts its different float32 values. Each reading that differs must be equal in float32.

## Cost

A copy whose rows have few different values needs a longer run. A route that repeats 24 different values to within float32, with other last digits, is still refused.
