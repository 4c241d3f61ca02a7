# A disk fault during a reordering of classes ends the node, and prevents every start

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `disk_fault_in_class_reordering_ends_node`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_class_changes.py::test_start_with_other_classes_writes_nothing`

## How it showed

Writes failed while a reload rewrote 30,000 labels. The node reverted the manifest and exited with 2, as did each
restart during the fault.

## Cause

Opening the store had to finish the rewriting, under the new and the reverted configuration alike.

## Fix

The store opens without it. Samples that train are converted as they are read, and each write first tries to finish the
rewriting.

## Cost

Listings and exports fail while the rewriting is half done. The first commit after the fault waits for the rest of it.
