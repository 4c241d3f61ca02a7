# After root deletes samples, the node's own deletions get 503

- State: fixed
- Rank: 3
- Scripts: `deletion_as_root_blocks_later_erasures`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_file_systems.py::test_root_leaves_the_files_to_their_owner`

## How it showed

After `samples delete` as root on a stopped node, the next deletion and `GET /v1/models` got 503.

## Cause

The erasure replaced each saved model by a file of root with mode 600.

## Fix

A replaced file keeps its owner. A missing reserve, watermark or log, as after a restore, gets the database's owner.

## Cost

None.
