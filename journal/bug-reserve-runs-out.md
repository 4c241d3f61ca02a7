# Repeated starts on a disk that stays full use up the reserve (K19)

- State: open: On a disk that stays full, each start uses a little of `node.reserve`, and after many starts the node answers 503 until space is freed.
- Rank: 3
- Promises: P39
- Scripts: none
- Found by: the journal
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`

## How it showed

The reserve lasted 80 to 105 starts.

## Cause

A start's commits add log entries to the checkpoint, and that growth is taken from the reserve. It is refilled only when
the disk has free space.

## Fix

None. The space of the write-ahead log returns to the reserve, but no reserve of a fixed size covers unlimited growth.
Serving the stored model without a commit would avoid the write, but could report a round of an old copy of the disk
(P11).
