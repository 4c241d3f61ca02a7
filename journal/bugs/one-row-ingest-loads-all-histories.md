# After an added class, a one-row ingest without ids loads every sample with the same position

- State: fixed
- Rank: 3
- Promises: P90, P91
- Scripts: `one_row_ingest_loads_all_histories`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_lookup_work.py::test_new_rows_at_a_constant_position_take_few_statements`

## How it showed

Beside 60,000 samples with a constant position and distinct radar readings, one new row took 7 s.

## Cause

Samples of another layout may lack any of a row's sensors, so each of its readings was looked up in all of them.

## Fix

The index of readings groups samples by their sensors. The rarest reading is looked up first, and each further one only in
the groups that lack the rarer sensors (`storage/history_lookups.py`). The row takes 0.03 s on a busy machine. The same
holds after an added sensor, for a held reading and for a missing one.

## Cost

A client with several sensors sends one more request for each combination of present sensors in a file. Samples that a
development version of format 4 indexed have no group, and are still all loaded.
