# The migration to format 4 needs more free space than the changelog stated

- State: fixed
- Rank: 3
- Promises: P152
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/compatibility/test_database_migration.py`

## How it showed

With four sensors and two tasks, the first start failed with 600 bytes free per sample
(`migration_exceeds_stated_space`).

## Cause

The figure of 300 bytes was for one sensor and one task.

## Fix

The upgrade step states 1 kB. For 30,000 samples without ids, the file grew by 156 bytes per sample with one sensor and
one task, and by 400 with four and two. The log needs as much again. The test shows only that an interrupted migration
leaves the database whole.
