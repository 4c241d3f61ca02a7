# The files of replaced encoders leave no room for the next one

- State: fixed
- Rank: 2
- Scripts: `replaced_weights_block_next_file`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_replaced_revisions.py::test_replaced_files_yield_their_space_to_a_present_one`

## How it showed

A holder with a volume of 60 MB rejected the fourth weights file of 5 MB. Before the replaced files were distributed, it applied six.

## Cause

Each node keeps the blocks of four replaced files for a [reinstalled node](reinstalled-node-never-answers.md), whatever its free space.

## Fix

If the free space is under three times the size of the files that the node lacks, it deletes those blocks and does not fetch them.

## Cost

A reinstalled node does not get a replaced file through such a node. That volume now takes five files, since a holder [keeps its own copies](holder-keeps-all-weights-files.md).
