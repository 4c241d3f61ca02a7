# The reserve does not cover an outdated start, or one beside another writer

- State: fixed
- Rank: 2
- Promises: P38, P39
- Scripts: `full_disk_outdated_start_never_ready`, `other_writer_takes_reserve`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

On a full disk, the node answered 503 until space was freed.

## Cause

Only the first commit could use the reserve, and all of it was free during the integrity check.

## Fix

Every commit may use the reserve until the node serves. Space is released only after a write has failed, 8 KiB at a
time, and is allocated to the log or the database in the next system call.

## Cost

Such a commit is attempted up to 17 times.

## Attempts and alternatives

A first version gave the database's growth back after each failed attempt, and a writer that takes all free space
drained the reserve.
