# One failed read of the corrections file returns deleted samples

- State: fixed
- Rank: 2
- Found by: an independent model that tested storage, as a lead
- Tests: `tests/storage/test_corrections.py::test_failed_read_of_the_corrections_file_loses_no_record`

## How it showed

A preloaded library failed one of the first 12 reads of the file with EIO, after a restore. In 6 of the 12 cases the store opened without its corrections, and its next one would have replaced the file.

## Cause

SQLite reports EIO as a malformed database, and a corrupt file is ignored.

## Fix

A file that seems corrupt is read whole without SQLite, where EIO is an error, and is then verified again.

## Cost

A node does not start while that file cannot be read.
