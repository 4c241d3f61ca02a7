# A deletion that a full disk refuses leaves a database that no start accepts

- State: fixed
- Rank: 1
- Scripts: `refused_deletion_marks_database_corrupt`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_file_systems.py::test_partial_page_is_corruption_only_inside_the_database`, `tests/storage/test_file_systems.py::test_refused_write_returns_the_space_that_it_took_from_the_reserve`

## How it showed

On ext4 with 1 KiB blocks, every start after the refusal exited with "the file ends inside a page". The documented
remedy discards all samples.

## Cause

A failed `posix_fallocate` keeps the blocks that it got. A write with the reserve did not truncate the file after its
last attempt, and the start refused any partial page.

## Fix

The start accepts a partial page beyond the page count in the header. That opens the databases that are already
affected, and covers a kill before a truncation. A refused write also returns its space to the reserve.

## Cost

None.
