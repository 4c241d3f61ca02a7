# After reordered classes and a wipe, a restore undoes the corrections of rows without ids

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `restore_after_wipe_returns_deleted_class_samples`, `restore_loses_renamed_class`
- Found by: an independent model that tested the clients
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[restore-after-wipe-returns-class-samples]`, `tests/storage/test_corrections.py::test_backup_gets_the_corrections_of_a_store_that_began_after_a_reordering`

## How it showed

A restore brought back 30 deleted samples.

## Cause

Without a corrections file, the wiped store numbered the classes in their present order, and the backup had their first order. The labels' hashes then differed, so each record counted as another sample's.

## Fix

A store writes the file's header whenever it has a class that the header lacks, so a wiped store keeps the keys. A new store starts from the first published list. If the keys differ nevertheless, as on a replaced machine, the import compares a source's rows without that task's labels.

Without a manifest, a restore also mislabelled samples if classes had been named and reordered since the backup, or a name had been reused. `storage/correction_classes.py` has both remedies:

- A store has a random `class_key_id`, which its backups and its successor after a wipe share. With an equal id, keys identify the classes, so the restored store takes the header's lists.
- With another id, names identify them, and the import converts the records' hashes of single classes to the store's keys.

A first version kept the lists that the store had inferred at its opening whenever they had other keys than the header's. After a renaming and an inserted class, a restored node then answered none of the renamed class's
rows correctly, and refused their file. After an added and a removed class, the removed one's labels became the added one's. An independent model that tested the storage fixes found both.
The header's lists now replace the inferred ones, and labels of a removed class move to a larger list, as in the store that saw each change.

If the machine is replaced as well, or the backup is from 0.5.0, nothing records the unpublished changes since. Such a backup took them for one, which mislabelled it in 6 of 130 random sequences.
The node and the commands now refuse it if a name has gone and another has come, each at an index without the other. A start with each list in between gives the right labels.

## Cost

That refusal also hits a true removal and addition, and a store of an earlier release whose first start under this one has such an edit.
A node with named classes has `identity.key.corrections` from its first start. A restore with another `class_key_id`, which includes each backup of 0.5.0, writes all records once.

## Limit

Such a backup is still mislabelled if its store and configuration equal those of one plain edit: renamings that swap two names look like a reordering, and a removal and an addition at one index like a renaming.
Labels without names take the first order in the corrections file ([details](migration-ignores-class-order.md)), so a replaced machine misses only a naming and a reordering that both preceded it.
After a replaced machine, hashes of soft labels keep the other keys, so a file with such a corrected row that the backup lacks can be refused.
