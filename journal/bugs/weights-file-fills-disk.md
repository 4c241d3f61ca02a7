# A weights file fills a node's disk, and the undo cannot be stored

- State: fixed
- Rank: 2
- Scripts: `weights_file_fills_disk_and_blocks_undo`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_node_keys.py::test_file_that_exceeds_the_free_space_leaves_room_for_a_manifest`, `tests/control/test_replaced_revisions.py::test_file_of_a_withdrawn_encoder_is_not_distributed`, `tests/runtime/test_stored_models.py::test_copy_of_a_weights_file_leaves_half_of_its_size_free`

## How it showed

A file of 30 MB filled a volume of 24 MB. The node committed no round, refused samples, and stayed on that manifest until a restart.

## Cause

Blocks were written until the disk refused one, and are deleted only once the next manifest is stored.

## Fix

A file's blocks take at most half of the free space, and a holder's copy must leave half of its size free. The undo withdraws the encoder, so its blocks are deleted.

A holder writes a third copy to its data directory, for its stored models. That one had no check, so free space of 3 times the file's size still ended in a full disk. It now has the same rule.

## Cost

A relay needs free space of twice the file's size, and a holder 2.5 times. With under 3.5 times, a holder logs that its stored models depend on the second copy. Nodes behind one that has less do not get the file through it. Each block takes one `statvfs`.
