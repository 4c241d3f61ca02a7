# Repeated starts on a disk that stays full use up the reserve (K19)

- State: fixed
- Rank: 3
- Promises: P17, P38, P39
- Scripts: none
- Found by: the journal
- Tests: `tests/storage/test_full_disk.py::test_store_commits_on_a_small_file_system`, `tests/node/test_start_without_commits.py`

## How it showed

The reserve lasted 80 to 105 starts, after which the node answered 503.

## Cause

A start's commits add log entries to the checkpoint, which no reserve of a fixed size covers for ever. A node served
only after a commit, because its disk could be an old copy (P11).

## Fix

The external record shows whether the disk holds the last commit. If it does, a node whose commits fail serves the
stored model under its stored round, and not as in sync. A failed commit is taken back in that record, so that the next
start can do the same.

## Cost

An outdated disk cannot catch up without a commit, so it still answers 503 while a peer is reachable (P21). So does a
node with a changed model definition, or one that was killed inside a commit.
