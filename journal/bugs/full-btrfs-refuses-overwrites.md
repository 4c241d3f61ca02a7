# On a full Btrfs volume, the trainer dies of SIGBUS, and a start cannot commit

- State: fixed
- Rank: 2
- Scripts: `full_btrfs_volume_crashes_trainer`, `full_btrfs_volume_refuses_state_file`
- Found by: an independent model that tested the node with outside software
- Tests: `tests/storage/test_file_systems.py::test_full_volume_allows_a_deletion_and_the_commit_of_a_start`

## How it showed

A deletion killed the trainer. A node that needed a commit got "cannot write identity.key.state", and never became
ready.

## Cause

The store and the state file assume that an overwrite needs no space, which is false under copy-on-write. For SQLite's
mapped index, Linux reports the lack of space with SIGBUS.

## Fix

The data directory and a new state file get `FS_NOCOW_FL`. Both scripts pass under Linux 7.3; the test needs root and
`mkfs.btrfs`.

The flag does not cover files that exist already, extents that a snapshot shares, or ZFS. Earlier kernels were not run,
and may reserve space for a mapped page despite the flag.

## Cost

Btrfs neither checksums nor compresses those files, so it cannot repair them from a mirror. The store's own checksums
still detect damage.
