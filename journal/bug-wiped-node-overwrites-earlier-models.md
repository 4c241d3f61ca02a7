# A wiped node can overwrite the copy of its earlier models before they return

- State: open: a small node's earlier models do not return after a wipe if it starts cut off or gets its samples in several parts, nor after the restore of a disk that had only one.
- Rank: 3
- Promises: P63
- Scripts: `wiped_node_overwrites_member_backup`
- Found by: an independent model that tested [the fix for wipes](bug-wipe-erases-earlier-models.md)
- Tests: `tests/node/test_member_backup.py::test_members_return_to_a_wiped_node_that_starts_cut_off`

## How it showed

A node with 120 samples lost both models in each of those cases, and about 1 point. Before that fix, every wipe lost them.

## Cause

The copy is discarded once the node has any member, even one from a log of its own. Restored members take the label counts of the first
samples, so the others count as doubled labels. The restore was not traced.

## Fix

None was tried. The copy would have to stay until the node follows the fleet's log and has its earlier label counts.
