# A killed `samples export` or `backup` leaves a hidden copy of the samples

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that read the storage code
- Tests: `tests/storage/test_output_files.py::test_temporary_file_of_a_killed_command_is_deleted_and_that_of_a_running_one_is_not`, `tests/runtime/test_backup.py::test_backup_deletes_the_copies_of_killed_commands_only`

## How it showed

Only in the code: nothing removed the `.sheafmesh-*` file or directory.

## Cause

Only the command itself deleted it.

## Fix

A command locks its temporary output, and deletes the unlocked ones in the same directory.

## Cost

The copy stays until the next such command.
