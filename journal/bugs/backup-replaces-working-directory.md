# `backup --output .` leaves the shell in an empty directory

- State: fixed
- Rank: 3
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/runtime/test_backup.py::test_backup_to_the_working_directory_is_visible_there`

## How it showed

The command succeeded, and `ls` listed nothing, so a following `tar` would have archived nothing.

## Cause

A rename replaced the empty directory.

## Fix

The working directory is filled in place, as a mount point is.

## Cost

It gets `node.sqlite` last, instead of appearing complete.
