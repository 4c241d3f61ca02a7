# `backup` replaces its directory's mode and owner, and root keeps the file of scalings

- State: fixed
- Rank: 3
- Found by: an independent model that tested the fixes of storage, as a lead
- Tests: `tests/runtime/test_backup.py::test_empty_output_directory_keeps_its_mode_and_owner`, `tests/storage/test_file_systems.py::test_root_leaves_the_kept_scalings_to_the_owner_of_the_identity`

## How it showed

An empty output directory of mode 2750 and of another user became root's, with mode 700. An `identity.key.scalings.json` that root wrote first belonged to root.

## Cause

A rename replaced the directory. A new file had no predecessor whose owner it could take.

## Fix

The backup takes the mode and the owner of the directory that it replaces. The file takes the owner of `identity_file`.

## Cost

Access control lists and extended attributes of the empty directory are not copied.
