# A restore undoes deletions and relabellings, and the node learns them again

- State: fixed
- Rank: 2
- Scripts: `restore_brings_back_deleted_samples`
- Found by: an independent model that tested the known issues
- Tests: `tests/storage/test_corrections.py`

## How it showed

A restore brought back 1,600 deleted samples, and the score fell from 62 to 36. It also undid 1,401 relabellings.

## Cause

Deleted keys and replaced labels existed only in `node.sqlite`.

## Fix

`identity.key.corrections` is a second SQLite database with the latest state of each corrected sample. The store's
transaction raises a version and notes the sequences, and the erasure copies them before the answer. So the file is
never ahead of the store that wrote it, and a store with a lower version is an old copy. It applies the later records
when a node or a command opens it. A deleted key that the copy lacks gets a history, and a relabelled one gets its
labels when it arrives again. The first start of an upgraded node copies its earlier corrections. The script now has no
withdrawn sample, and scores 58.6 after the restore, against 61.4 before it.

The records hold the new labels, since removing the old ones would lose confirmed corrections. They are erased with
their samples. They carry the names of their classes, whose order may differ at the restore.

## Cost

Each correction takes a further synced transaction, and each start reads the file. A wipe no longer resets deletions.
The manifest and a sample's history have new optional fields; the format stays 5.

The file may use a quarter of the reserve. Beyond that, a deletion on a full disk succeeds without its record, and a
restore before the disk has space again still undoes it. `evaluate` scores a restored
directory's model as it is.

A backup includes a reserve of 512 KiB, with which a restored node applies the missing corrections on a full disk. If they need more, it does not start.
