# After an upgrade, a file from before an appended class is stored again

- State: fixed
- Rank: 2
- Promises: P89, P91, P98
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_classes.py`

## How it showed

In a store of 0.3.0 with labels of two sizes, a repeated ingest added all 50 rows, 10 deleted ones included
(`upgrade_mixed_label_sizes_restores_deleted`).

## Cause

The migration gave every sample the last sample's label sizes.

## Fix

Each sample has its own, and a row is compared with the tombstones in every size that the store had.

## Cost

A size of which no sample remains is unknown, so its deleted rows still return.
