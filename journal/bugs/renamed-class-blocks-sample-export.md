# After an added and a renamed class, a sample export cannot be read

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 3
- Scripts: `renamed_class_blocks_sample_export`
- Found by: an independent model that tested the clients
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[renamed-class-blocks-sample-export]`

## How it showed

`samples export --url` exited with 2, and `ingest` refused a local export.

## Cause

The export described labels of the earlier size by that list's names, which a rename does not change.

## Fix

`encode_class_comment` writes the latest name of each class's key.

## Cost

None: only the names in the archive's comment change.
