# The migration needs free space for a second copy of the database

- State: fixed
- Rank: 2
- Scripts: `migration_needs_undeclared_space`
- Found by: an independent model that tested upgrades
- Tests: `tests/compatibility/test_database_migration.py::test_migration_without_room_for_a_copy_leaves_the_samples_in_place`

## How it showed

With 40 MiB free beside a database of 52 MB, every start failed.

## Cause

The migration moved each sample to a table with another order of columns, in one transaction, so the write-ahead log held them all.

## Fix

With less free space than three times the database's size, the earlier table gains the missing columns, and no sample is written. The changelog states the 1 kB per sample that the histories need.

## Cost

In such a table, the time of arrival and the array names follow the value. A start then reads every sample's pages, and loading decodes every earlier sample. This was not timed.
