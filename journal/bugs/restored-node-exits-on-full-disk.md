# A restored node exits on a full disk if samples were deleted after its backup

- State: fixed, except for the case under Limit
- Rank: 3
- Scripts: `restored_node_exits_on_full_disk`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_backup.py::test_backup_fills_a_mount_point_and_reads_a_full_disk`; expected to fail: its case `restore_many_relabelled_samples_on_a_full_disk`

## How it showed

The start exited with 2.

## Cause

A start must first repeat the missing corrections, and a backup had no `node.reserve`.

## Fix

A backup includes a reserve of 512 KiB. That alone failed for 6,000 corrections.
If a step does not fit, the import continues in steps of 64 records, and removes deleted rows in between. It postpones the records of samples that the store lacks (`postponed_lineage_versions`), which only a later ingest needs.

## Cost

Each backup is 512 KiB larger. After such a start, the first ingest imports the postponed records, and is refused until they fit.

## Limit

Each relabelled sample of the backup grows by its new hashes, and by the labels that it lacked. A node that has no space for those does not start, since it would train on the replaced labels.
It starts with all labels once the disk has space.

A larger reserve was tried with 6,000 relabelled samples, both with labels that the backup lacked (a database of 1,462 KiB) and with replaced ones (1,752 KiB). Both failed with 1 MiB and started with 2 MiB.
Such a reserve would double each backup, and a restore that needs none of it would fail on a disk that has room for the data. Keeping the labels in memory would need a second source for every read, and was not tried.
