# A full temporary directory is reported as an error of the database

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that read the migration
- Tests: `tests/compatibility/test_database_migration.py::test_reader_without_room_for_its_temporary_copy_names_the_remedies`

## How it showed

With a database of 0.4.0 of 56 MB, and files limited to 4 MB, `samples list` exited with "node.sqlite: disk I/O error". The database was sound.

## Cause

A command that only reads converts a temporary copy of an unmigrated database. The copy's errors got the database's path.

## Fix

A refused write of the copy names the copy and both remedies: another `TMPDIR`, or a start of the node.

## Cost

None. The commands still need the copy until the node's first start, since they must leave the database as the earlier release can open it.
