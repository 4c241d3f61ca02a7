# A restore removes the labels that a restored sample got from a second file

- State: fixed
- Rank: 2
- Scripts: `restore_removes_second_task_labels`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_corrections.py::test_restored_sample_keeps_the_arrays_of_a_second_file_over_a_restore`

## How it showed

Fifty samples were deleted, and restored from one file for each task. After a restore of an older backup they lacked the second task's labels, and `ingest` skipped those.

## Cause

The second file wrote no new record, so the record lacked its labels. The import applied that as a relabelling.

## Fix

Each extension of a restored sample writes its record before the answer. A label that a sample was only restored without does not count as replaced.

## Cost

Such an ingest also writes the corrections file.
