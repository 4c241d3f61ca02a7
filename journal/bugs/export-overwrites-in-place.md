# A failed export destroys the earlier file, and exports are readable by all users

- State: fixed
- Rank: 1
- Promises: P15, P84, P133, P148
- Scripts: `failed_export_destroys_earlier_file`, `private_files_world_readable`
- Found by: an independent model that tested security, and one that tested the other testers' leads
- Tests: `tests/storage/test_output_files.py::test_failed_write_keeps_the_earlier_file_and_its_neighbours`, `tests/storage/test_output_files.py::test_output_is_private_and_follows_a_symbolic_link`, `tests/cli/test_export_files.py`

## How it showed

On a full disk, `export` and `samples export` left unreadable files. Exports and saved models had mode 644.

## Cause

Both opened the output itself for writing, with the default mode.

## Fix

`write_output_file` writes a temporary file of mode 600, syncs it and renames it. Saved models get that mode too. An
`OSError` ends a command with one line and status 1.

## Cost

An export needs room for both files, and a writable directory.

## Attempts that failed

None.
