# `samples export --url` refuses labels of an earlier size

- State: fixed
- Rank: 3
- Scripts: `remote_export_refuses_earlier_labels`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_sample_export.py::test_downloaded_export_of_earlier_sizes_equals_the_local_one`

## How it showed

After another `beam_count` or a removed class, the command exited with 2 for any earlier sample.

## Cause

It validated each page as input for the present configuration.

## Fix

Labels and readings of another size stay as they are, with the classes that their page records.

## Cost

None: the export now equals the local one.
