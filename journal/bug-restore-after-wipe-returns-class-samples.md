# After reordered classes and a wipe, a restore undoes the corrections of rows without ids

- State: fixed; after a replaced machine, only for the samples in the backup
- Rank: 2
- Scripts: `restore_after_wipe_returns_deleted_class_samples`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_corrections.py::test_backup_gets_the_corrections_of_a_store_that_began_after_a_reordering`

## How it showed

A restore brought back 30 deleted samples.

## Cause

Without a corrections file, the wiped store numbered the classes in their present order, and the backup had their first order. The labels' hashes then differed, so each record counted as another sample's.

## Fix

A store writes the file's header whenever it has a class that the header lacks, so a wiped store keeps the keys. If the keys differ nevertheless, as on a replaced machine, the import compares a source's rows without that task's labels.

## Cost

A node with named classes has `identity.key.corrections` from its first start.
After a replaced machine and such a restore, the corrected rows that the backup lacks keep hashes of the other keys. Ingesting them again can be refused, or can lose their relabelling.
