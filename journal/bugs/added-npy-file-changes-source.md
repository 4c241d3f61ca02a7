# A further `.npy` file gets the repeated ingest refused

- State: fixed
- Rank: 3
- Scripts: `added_npy_file_changes_source`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_files_without_ids.py::test_further_npy_file_extends_the_samples_whatever_its_name`

## How it showed

`ingest position.npy speed.npy beam.npy` was refused as a copy of the samples from the first two files.

## Cause

The source is named after the first path in sorted order.

## Fix

After a refusal, `add_file` tries the name of each other file of the group. Stored sources keep their names.

## Cost

A refused group is compared once for each of its files.
