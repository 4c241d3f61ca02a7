# After reordered classes and a wipe, a restore undoes the corrections of rows without ids

- State: fixed; after a replaced machine in a fleet without a manifest, only for the samples in the backup
- Rank: 2
- Scripts: `restore_after_wipe_returns_deleted_class_samples`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_corrections.py::test_backup_gets_the_corrections_of_a_store_that_began_after_a_reordering`, `tests/storage/test_restored_classes.py::test_replaced_machine_keeps_the_relabelling_of_a_row_that_the_backup_lacks`, whose unpublished case is expected to fail

## How it showed

A restore brought back 30 deleted samples.

## Cause

Without a corrections file, the wiped store numbered the classes in their present order, and the backup had their first order. The labels' hashes then differed, so each record counted as another sample's.

## Fix

A store writes the file's header whenever it has a class that the header lacks, so a wiped store keeps the keys. A new store starts from the first published list. If the keys differ nevertheless, as on a replaced machine, the import compares a source's rows without that task's labels.

## Cost

A node with named classes has `identity.key.corrections` from its first start.
If the reordering was not published, then after a replaced machine and such a restore, the corrected rows that the backup lacks keep hashes of the other keys. Ingesting them again can be refused, or can lose their relabelling.
