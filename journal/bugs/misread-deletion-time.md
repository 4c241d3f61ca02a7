# A time that is not ISO 8601 is misread, and widens a deletion

- State: fixed
- Rank: 1
- Promises: P36, P83
- Scripts: `milliseconds_delete_all_samples`, `date_with_offset_deletes_later_samples`
- Found by: an independent model that tested the other testers' leads
- Tests: `tests/runtime/test_selections.py::test_time_that_is_not_iso_8601_or_seconds_is_refused`

## How it showed

`samples delete --since 1801021512000` and `--until 2027-01-08+13:00` erased all 500 samples, with exit status 0.

## Cause

`datetime.fromisoformat` takes any character between the date and the time. It also reads `T14.5` as half a second after
14:00.

## Fix

A time must match the ISO 8601 grammar before it is parsed.

## Cost

None.

## Attempts that failed

None.
