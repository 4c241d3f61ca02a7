# After an added and a renamed class, a sample export cannot be read

- State: fixed
- Rank: 3
- Scripts: `renamed_class_blocks_sample_export`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_class_changes.py::test_export_has_the_new_name_of_a_class_that_was_renamed_after_another_was_added`

## How it showed

`samples export --url` exited with 2, and `ingest` refused a local export.

## Cause

The export described labels of the earlier size by that list's names, which a rename does not change.

## Fix

`encode_class_comment` writes the latest name of each class's key.

## Cost

None: only the names in the archive's comment change.
