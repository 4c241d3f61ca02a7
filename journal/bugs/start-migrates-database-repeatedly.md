# A start migrates copies of the database before the database itself

- State: fixed
- Rank: 2
- Scripts: `watchdog_kills_migration`, `small_temporary_directory_loses_scaling`
- Found by: an independent model that tested upgrades
- Tests: `tests/cli/test_upgrade.py::test_scaling_is_read_without_a_migration`, `tests/cli/test_upgrade.py::test_unreadable_database_is_not_taken_for_an_empty_one`

## How it showed

With 900,000 samples and four custom encoders, the watchdog killed every start after 300 s. With a small `TMPDIR`, a trained node changed its scaling or claimed to be untrained.

## Cause

Reading the scalings migrated a temporary copy once, and again for each custom encoder. Any storage error counted as an empty disk. The watchdog got its first notification after the store had opened.

## Fix

`read_records` and `read_newest_readings` read a database of any format directly, and an error prevents the start. The supervisor notifies the watchdog while the first trainer opens the store.

## Cost

`samples list`, `export`, `backup` and `evaluate` still migrate a temporary copy of a database that no node of this release has opened, and say so if that fails.
