# A reordering of classes stops a start on a full disk

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 3
- Promises: P39, P138
- Scripts: none
- Found by: a reading of the code
- Tests: `tests/storage/test_class_changes.py::test_start_with_other_classes_writes_nothing`, `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

A store of 10,000 samples on a full file system did not open after its classes were reversed.

## Cause

One transaction rewrote all samples, and the write-ahead log needed their whole size.

## Fix

The labels are rewritten in steps that fit the reserve, like the rows of a deletion. The manifest records the progress.

## Cost

After a crash between two steps, `samples list` and `export` fail until the node has started. Labels that grow, as
those of a removed class do, still need free space.
